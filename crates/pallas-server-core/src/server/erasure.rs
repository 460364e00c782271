//! The state machine's part in an erasure. The driver chooses what to erase, because only it can read the history.

use pallas_codec::entry::WritePosition;
use pallas_wire::erasure::ErasureOrder;
use pallas_wire::ids::Epoch;
use pallas_wire::write::AdmittedWrite;

use super::Server;

impl Server {
    /// Returns whether the fleet key or an unrevoked administrator of this site has signed `order`.
    pub fn is_erasure_authorized(&self, order: &ErasureOrder) -> bool {
        let is_revoked = |key| self.get_newest_value().is_none_or(|value| value.membership.revocations.contains(key));
        order.verify(&self.context.config.site).is_ok()
            && !order.administrator.as_ref().is_some_and(|signer| is_revoked(signer.subject.key))
    }

    /// Offers `write` for the log (rule E1). It is dropped unless the server serves in `epoch`.
    pub fn log_erasure(&mut self, epoch: Epoch, write: AdmittedWrite) {
        if let Some(leadership) = self.leadership.as_mut().filter(|leadership| leadership.epoch() == epoch) {
            leadership.push_erasure(write);
        }
    }

    /// Tells the devices to apply the markers up to `position` to their caches (rule E3).
    pub fn announce_erasure(&mut self, epoch: Epoch, position: WritePosition) {
        if let Some(leadership) = self.leadership.as_mut().filter(|leadership| leadership.epoch() == epoch) {
            leadership.announce_erasure(&mut self.context, position);
        }
    }
}
