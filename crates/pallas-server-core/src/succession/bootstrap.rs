//! The start of a site's history (rule I3).
//!
//! The first server only writes the genesis value. It then wins its first epoch like any other candidate.

use std::collections::BTreeMap;

use pallas_wire::genesis::Genesis;
use pallas_wire::quorum::GENESIS_VOTER_COUNT;

use crate::context::Context;
use crate::{Effect, StopReason};

#[derive(Debug)]
pub(crate) enum Bootstrap {
    WaitingForDevices,
    StoringGenesis(Genesis),
    Stopped,
}

impl Bootstrap {
    /// Takes the next step after a device has reported.
    pub fn check_devices(&mut self, context: &mut Context) {
        let pinned_device = context.sessions.values().find_map(|session| {
            let genesis = session.report.as_ref()?.genesis?;
            Some(StopReason::OtherGenesis { device: session.peer.name.to_string(), genesis })
        });
        match (&self, pinned_device) {
            (Self::Stopped, _) | (Self::StoringGenesis(_), None) => {}
            (_, Some(reason)) => {
                *self = Self::Stopped;
                context.emit_effect(Effect::Stop(reason));
            }
            (Self::WaitingForDevices, None) => {
                if let Some(genesis) = create_genesis(context) {
                    context.emit_effect(Effect::StoreGenesis(genesis.clone()));
                    *self = Self::StoringGenesis(genesis);
                }
            }
        }
    }
}

fn create_genesis(context: &Context) -> Option<Genesis> {
    // One device key counts once (rule I2).
    let voters_by_key: BTreeMap<_, _> = context
        .sessions
        .values()
        .filter_map(|session| Some((session.member_key, (session.member()?, session.peer.name.clone()))))
        .collect();
    (voters_by_key.len() >= GENESIS_VOTER_COUNT)
        .then(|| Genesis::create(&context.config.signing_key, context.candidate, voters_by_key.into_values().collect()))
}
