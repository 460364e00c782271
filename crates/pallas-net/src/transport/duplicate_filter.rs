//! Release 0.2 repeats a late message on a second stream. This drops the copy that arrives second.

use std::collections::BTreeSet;

/// The indexes of the streams whose messages were delivered.
#[derive(Default)]
pub struct DuplicateFilter {
    /// The indexes below `end_index` that are outstanding. The limit on concurrent streams bounds their number.
    missing_indexes: BTreeSet<u64>,
    end_index: u64,
}

impl DuplicateFilter {
    /// Returns whether stream `index` is the first to deliver the message that stream `original_index` carried first.
    pub fn record_message(&mut self, index: u64, original_index: u64) -> bool {
        self.missing_indexes.extend(self.end_index..=index);
        self.end_index = self.end_index.max(index + 1);
        let is_first = self.missing_indexes.remove(&original_index);
        self.missing_indexes.remove(&index);
        is_first
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_message_is_delivered_once_whichever_copy_arrives_first() {
        let mut filter = DuplicateFilter::default();
        let arrivals = [(2, 0), (1, 1), (0, 0), (4, 4), (3, 1)];
        assert_eq!(
            arrivals.map(|(index, original)| filter.record_message(index, original)),
            [true, true, false, true, false]
        );
        assert!(filter.missing_indexes.is_empty());
    }
}
