//! What the service and the archive tell each other about erasures.

use pallas_codec::entry::WritePosition;
use pallas_wire::time::Instant;
use pallas_wire::write::AdmittedWrite;

use super::{Archive, Phase};
use crate::link::Link;
use crate::membership::presence::Presence;

impl Archive {
    /// Records the position of the restored log's newest marker, or 0. The first survey waits for the outboxes to drain.
    pub(crate) fn on_markers_restored(
        &mut self,
        now: Instant,
        presence: &mut Presence,
        link: &mut Link,
        position: WritePosition,
    ) {
        self.handle_input(now, presence, link, |context, phase| match phase {
            Phase::Serving(maintenance) if position.0 > 0 => maintenance.on_markers_restored(context, position),
            _ => {}
        });
    }

    /// Records that a marker was created or updated. The newest one is at `position`.
    pub(crate) fn on_markers_changed(
        &mut self,
        now: Instant,
        presence: &mut Presence,
        link: &mut Link,
        position: WritePosition,
    ) {
        self.handle_input(now, presence, link, |context, phase| {
            if let Phase::Serving(maintenance) = phase {
                maintenance.on_markers_changed(context, position);
            }
        });
    }

    /// Returns false while most holders of the manifest's root are absent, so that a new root would have fewer.
    pub(crate) fn are_root_holders_present(&self, presence: &Presence) -> bool {
        let root = self.manifest().and_then(|manifest| manifest.get_stripe(manifest.root?));
        root.is_none_or(|root| {
            2 * root.count_fragments_by_holder(|holder| presence.is_online(holder)).len()
                >= root.count_fragments_by_holder(|_| true).len()
        })
    }

    pub(crate) fn request_publication(&mut self, now: Instant, presence: &mut Presence, link: &mut Link) {
        self.handle_input(now, presence, link, |_, phase| {
            if let Phase::Serving(maintenance) = phase {
                maintenance.request_publication();
            }
        });
    }

    pub(crate) fn take_erasure_writes(&mut self) -> Vec<AdmittedWrite> {
        std::mem::take(&mut self.state.erasure_writes)
    }
}
