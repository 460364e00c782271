//! Refuses bulk data for which the site has no space (rule B3). In the outbox, it would delay every later write.

use pallas_wire::client_message::SiteSpace;
use pallas_wire::collection::CHUNK_COLLECTION;
use pallas_wire::write::Write;

use super::Client;
use crate::ClientError;

impl Client {
    pub(super) fn get_site_space(&self) -> Option<SiteSpace> {
        self.session.as_ref()?.notice?.space
    }

    pub fn check_site_space(&self, byte_count: u64) -> Result<(), ClientError> {
        self.get_site_space().map_or(Ok(()), |space| check_size(byte_count, self.get_unclaimed_bytes(space)))
    }

    /// The chunks of an attachment pass, because its upload is checked as a whole.
    pub(super) fn check_large_write(&self, write: &Write) -> Result<(), ClientError> {
        let Some(space) = self.get_site_space().filter(|_| write.needs_credit_request()) else { return Ok(()) };
        let free_bytes = self.get_unclaimed_bytes(space).min(space.max_write_bytes);
        let has_chunk = write.changes.iter().any(|change| change.key.collection == CHUNK_COLLECTION);
        // The upper bound of a large write is below twice its size, unless most of its changes are tiny.
        if has_chunk || 2 * write.size_bytes() as u64 <= free_bytes {
            return Ok(());
        }
        check_size(write.compute_max_segment_bytes(), free_bytes)
    }

    pub(super) fn is_waiting_for_space(&self) -> bool {
        let sizes = self.outbox.get_first_pending_bulk_bytes().zip(self.get_site_space());
        self.progress.is_stalled
            && sizes.is_some_and(|(bytes, space)| bytes > space.attachment_free_bytes.min(space.max_write_bytes))
    }

    fn get_unclaimed_bytes(&self, space: SiteSpace) -> u64 {
        space
            .attachment_free_bytes
            .saturating_sub(self.outbox.sum_pending_bulk_bytes() + self.background.sum_remaining_bytes())
    }
}

fn check_size(required_bytes: u64, free_bytes: u64) -> Result<(), ClientError> {
    if required_bytes > free_bytes { Err(ClientError::SiteFull { required_bytes, free_bytes }) } else { Ok(()) }
}
