//! Which devices share airtime, from the access points that their hosts report.
//!
//! Access points on one frequency may hear each other, so they form one *cell*. journal/link-cells.md has the options.

use std::collections::BTreeMap;

use pallas_wire::access_point::AccessPoint;
pub use pallas_wire::access_point::CellId;
use pallas_wire::stripe::HolderId;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct CellMap {
    reports: FxHashMap<HolderId, AccessPoint>,
    /// How many devices have each value of `reports`.
    report_counts: BTreeMap<AccessPoint, usize>,
    /// The cell of each key of `report_counts` that names one. Empty while most devices report nothing.
    report_cells: BTreeMap<AccessPoint, CellId>,
    /// Each cell with the number of its known BSSIDs.
    cells: BTreeMap<CellId, usize>,
}

impl CellMap {
    /// `report` is `None` for a device that has disconnected. Returns whether it differs from the last one.
    pub fn record_report(&mut self, holder: HolderId, report: Option<AccessPoint>) -> bool {
        let previous = match report {
            Some(report) => self.reports.insert(holder, report),
            None => self.reports.remove(&holder),
        };
        if previous != report {
            previous.inspect(|&previous| *self.report_counts.entry(previous).or_default() -= 1);
            report.inspect(|&report| *self.report_counts.entry(report).or_default() += 1);
            self.report_counts.retain(|_, count| *count > 0);
            self.assign_cells();
        }
        previous != report
    }

    fn assign_cells(&mut self) {
        (self.report_cells, self.cells) = Default::default();
        if 2 * self.report_counts.get(&AccessPoint::default()).unwrap_or(&0) > self.reports.len() {
            return;
        }
        // After an access point has changed its channel, the most frequent report wins.
        let mut reports = Vec::from_iter(self.report_counts.iter());
        reports.sort_by_key(|&(_, count)| count);
        let frequencies =
            BTreeMap::from_iter(reports.iter().filter_map(|(report, _)| report.bssid.zip(report.frequency_mhz)));
        let mut bssid_cells = BTreeMap::new();
        for (&report, _) in reports {
            let frequency = report.bssid.and_then(|bssid| frequencies.get(&bssid).copied()).or(report.frequency_mhz);
            let Some(cell) = frequency.map(CellId::Frequency).or(report.bssid.map(CellId::Bssid)) else { continue };
            self.report_cells.insert(report, cell);
            let is_new_bssid = report.bssid.is_some_and(|bssid| bssid_cells.insert(bssid, cell).is_none());
            *self.cells.entry(cell).or_default() += usize::from(is_new_bssid);
        }
    }

    /// Spreads the devices that report nothing evenly over the cells.
    pub fn get_cell(&self, holder: HolderId) -> CellId {
        let guess_cell = || self.cells.keys().nth(usize::from(holder.0[0]).checked_rem(self.cells.len())?).copied();
        self.reports
            .get(&holder)
            .and_then(|report| self.report_cells.get(report))
            .copied()
            .or_else(guess_cell)
            .unwrap_or_default()
    }

    /// Returns whether [`Self::get_cell`] may be wrong, because there are several cells and `holder` has named none.
    pub fn is_guessed(&self, holder: HolderId) -> bool {
        self.cells.len() > 1 && self.reports.get(&holder).is_none_or(|report| !self.report_cells.contains_key(report))
    }

    /// Yields at least one cell.
    pub fn iter_cells(&self) -> impl Iterator<Item = CellId> + Clone {
        self.cells.keys().copied().chain(self.cells.is_empty().then_some(CellId::Unknown))
    }

    pub fn count_cells(&self) -> usize {
        self.cells.len().max(1)
    }

    /// Returns the number of access points in `cell`, unless no device has named one.
    pub fn count_access_points(&self, cell: CellId) -> Option<usize> {
        self.cells.get(&cell).copied().filter(|&count| count > 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_reports(map: &mut CellMap, first_index: u8, reports: &[(Option<u16>, Option<u8>)]) {
        for (&(frequency_mhz, bssid), index) in reports.iter().zip(first_index..) {
            let report = AccessPoint { frequency_mhz, bssid: bssid.map(|byte| [byte; 6]) };
            map.record_report(HolderId([index; 8]), Some(report));
        }
    }

    #[test]
    fn access_points_on_one_frequency_are_one_cell() {
        let mut map = CellMap::default();
        record_reports(
            &mut map,
            0,
            &[(Some(2412), Some(1)), (Some(2412), Some(2)), (None, Some(2)), (Some(2412), None), (None, Some(3))],
        );
        let cells = [0, 1, 2, 3, 4].map(|index| map.get_cell(HolderId([index; 8])));
        assert_eq!(cells[..4], [CellId::Frequency(2412); 4]);
        assert_eq!(cells[4], CellId::Bssid([3; 6]));
        assert_eq!(map.count_access_points(cells[0]), Some(2));
    }

    #[test]
    fn a_cell_ends_when_its_last_device_roams_or_leaves() {
        let mut map = CellMap::default();
        record_reports(&mut map, 0, &[(Some(2412), None), (Some(2437), None), (Some(2462), None)]);
        record_reports(&mut map, 0, &[(Some(2437), None)]);
        map.record_report(HolderId([2; 8]), None);
        assert_eq!(Vec::from_iter(map.iter_cells()), [CellId::Frequency(2437)]);
    }

    #[test]
    fn reports_count_only_while_half_of_the_devices_send_one() {
        let mut map = CellMap::default();
        record_reports(&mut map, 0, &[(Some(2412), None), (None, None)]);
        assert_eq!(map.get_cell(HolderId([1; 8])), CellId::Frequency(2412));
        record_reports(&mut map, 2, &[(None, None)]);
        assert_eq!(map.get_cell(HolderId([0; 8])), CellId::Unknown);
    }
}
