//! The batches whose content has to be read before they count as decoded (rule A3).

use pallas_wire::write::AdmittedWrite;

use crate::NeededDevices;
use crate::archive::{ContentAvailability, select_needed_holders};
use crate::context::Context;

impl Context {
    /// See [`crate::archive::Archive::restore_content`].
    pub fn restore_content(&mut self, writes: &mut [AdmittedWrite]) -> ContentAvailability {
        self.archive.restore_content(self.now, &mut self.presence, &mut self.link, writes)
    }

    /// Returns whether the archive or the content of the tail needs absent devices.
    pub fn is_restore_blocked(&self) -> bool {
        self.archive.is_restore_blocked() || self.archive.is_content_blocked()
    }

    /// Names the absent holders of the content that [`Self::restore_content`] waits for.
    pub fn find_needed_content_holders(&self) -> Option<NeededDevices> {
        let shortfalls = self.archive.list_content_shortfalls(&self.presence);
        let holders = select_needed_holders(&self.presence, &shortfalls, usize::MAX);
        let names = Vec::from_iter(holders.iter().map(|&holder| self.presence.get_name(holder).into()));
        (!shortfalls.is_empty()).then(|| NeededDevices { count: names.len().max(1), names, is_sufficient: false })
    }
}
