//! Finds out which devices answer right now. An idle connection outlives its device by about a minute, so a check that
//! trusted the connections could call a site ready that is not.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pallas_wire::holder_message::HolderRequest;
use pallas_wire::stripe::{FragmentId, HolderId};
use pallas_wire::time::Instant;

use crate::archive::context::Context;
use crate::archive::effect::RequestId;
use crate::archive::manifest::Manifest;

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct LivenessProbe {
    pub waiting_requests: Vec<RequestId>,
    pub live_holders: BTreeSet<HolderId>,
    /// The devices that answered but lack the fragment, as after a rollback of their store.
    pub faulty_holders: BTreeSet<HolderId>,
    /// By request id.
    unanswered: BTreeMap<u64, HolderId>,
    expires_at: Instant,
}

impl LivenessProbe {
    /// Asks each online device for one byte of its newest fragment, or for no byte if it holds none.
    pub fn start(context: &mut Context, manifest: &Manifest) -> Self {
        let online = context.presence.iter().filter(|(_, device)| device.is_online());
        let mut samples: BTreeMap<HolderId, Option<FragmentId>> = online.map(|(holder, _)| (holder, None)).collect();
        for stripe in manifest.iter_required_stripes() {
            for location in &stripe.locations {
                samples
                    .entry(location.holder)
                    .and_modify(|sample| *sample = Some(stripe.get_fragment_id(location.index)));
            }
        }
        let mut unanswered = BTreeMap::new();
        for (holder, sample) in samples {
            let (request_id, id) = (context.allocate_request_id(), sample.unwrap_or_default());
            context.send_request(
                holder,
                HolderRequest::Read { request_id, id, offset: 0, length: sample.is_some().into() },
            );
            unanswered.insert(request_id, holder);
        }
        Self {
            waiting_requests: Vec::new(),
            live_holders: BTreeSet::new(),
            faulty_holders: BTreeSet::new(),
            unanswered,
            expires_at: context.now + PROBE_TIMEOUT,
        }
    }

    pub fn on_data(&mut self, holder: HolderId, request_id: u64, has_data: bool) {
        if self.unanswered.get(&request_id) == Some(&holder) {
            self.unanswered.remove(&request_id);
            if has_data { &mut self.live_holders } else { &mut self.faulty_holders }.insert(holder);
        }
    }

    pub fn is_over(&self, context: &mut Context) -> bool {
        self.unanswered.is_empty() || context.is_due(self.expires_at)
    }
}
