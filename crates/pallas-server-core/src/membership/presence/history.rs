//! The attendance of one device over the past week.

use serde::{Deserialize, Serialize};

/// The number of slots in the observation window: a week of hours.
pub const SLOT_COUNT: usize = 168;

pub const SLOTS_PER_DAY: u64 = 24;
/// How far ahead a departure is anticipated.
const LOOKAHEAD_SLOTS: u64 = 2;

/// A set of slots of the observation window, by their index in the ring.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SlotSet([u64; SLOT_COUNT.div_ceil(64)]);

impl SlotSet {
    /// Returns whether the two sets share at least half of their union, and are not empty.
    pub fn is_similar_to(self, other: Self) -> bool {
        let count_bits = |combine: fn(u64, u64) -> u64| -> u32 {
            self.0.iter().zip(other.0).map(|(&left, right)| combine(left, right).count_ones()).sum()
        };
        let shared_count = count_bits(|left, right| left & right);
        shared_count > 0 && 2 * shared_count >= count_bits(|left, right| left | right)
    }
}

impl FromIterator<usize> for SlotSet {
    fn from_iter<I: IntoIterator<Item = usize>>(indexes: I) -> Self {
        let mut set = Self::default();
        indexes.into_iter().for_each(|index| set.0[index / 64] |= 1 << (index % 64));
        set
    }
}

/// A ring of the seconds for which a device was online in each slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<u16>", into = "Vec<u16>")]
pub struct AttendanceHistory {
    online_seconds: Vec<u16>,
    total_seconds: u64,
}

impl Default for AttendanceHistory {
    fn default() -> Self {
        Self::from(Vec::new())
    }
}

impl From<Vec<u16>> for AttendanceHistory {
    fn from(mut online_seconds: Vec<u16>) -> Self {
        online_seconds.resize(SLOT_COUNT, 0);
        Self { total_seconds: online_seconds.iter().copied().map(u64::from).sum(), online_seconds }
    }
}

impl From<AttendanceHistory> for Vec<u16> {
    fn from(history: AttendanceHistory) -> Self {
        history.online_seconds
    }
}

impl AttendanceHistory {
    pub fn total_seconds(&self) -> u64 {
        self.total_seconds
    }

    pub fn get_online_seconds(&self, slot: u64) -> u16 {
        self.online_seconds[slot as usize % SLOT_COUNT]
    }

    pub fn add_online_time(&mut self, slot: u64, seconds: u16) {
        let entry = &mut self.online_seconds[slot as usize % SLOT_COUNT];
        let added_seconds = seconds.min(u16::MAX - *entry);
        *entry += added_seconds;
        self.total_seconds += u64::from(added_seconds);
    }

    /// Forgets the slot that `slot` replaces in the ring.
    pub fn start_slot(&mut self, slot: u64) {
        self.total_seconds -= u64::from(std::mem::take(&mut self.online_seconds[slot as usize % SLOT_COUNT]));
    }

    /// Returns whether the device was online for most of `slot`.
    pub fn was_present(&self, slot: u64, slot_seconds: u16) -> bool {
        self.get_online_seconds(slot) > slot_seconds / 2
    }

    /// Returns whether the device left soon after this time of day on most of the days on which it was online then.
    pub fn is_departure_expected(&self, current_slot: u64, slot_seconds: u16) -> bool {
        let ages = (SLOTS_PER_DAY..SLOT_COUNT as u64).step_by(SLOTS_PER_DAY as usize);
        let slots = ages.filter_map(|age| current_slot.checked_sub(age));
        let online_slots =
            slots.filter(|&slot| (slot.saturating_sub(1)..=slot).any(|slot| self.get_online_seconds(slot) > 0));
        let is_followed_by_absence = |&slot: &u64| !self.was_present(slot + LOOKAHEAD_SLOTS, slot_seconds);
        2 * online_slots.clone().filter(is_followed_by_absence).count() > online_slots.count()
    }

    /// Returns the length of the longest run of `slots` in which the device was absent.
    pub fn find_longest_absence(&self, slots: std::ops::Range<u64>, slot_seconds: u16) -> u64 {
        let lengths = slots.scan(0, |length, slot| {
            *length = if self.was_present(slot, slot_seconds) { 0 } else { *length + 1 };
            Some(*length)
        });
        lengths.max().unwrap_or(0)
    }

    /// Returns the slots before `current_slot` in which the device was absent after being present.
    pub fn find_departures(&self, current_slot: u64, slot_seconds: u16) -> SlotSet {
        (current_slot.saturating_sub(SLOT_COUNT as u64 - 1) + 1..current_slot)
            .filter(|&slot| self.was_present(slot - 1, slot_seconds) && !self.was_present(slot, slot_seconds))
            .map(|slot| slot as usize % SLOT_COUNT)
            .collect()
    }
}
