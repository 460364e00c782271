//! Generates the times at which each device is online. README.md describes the model.

use std::ops::Range;

use rand::Rng;
use rand_chacha::ChaCha8Rng;

/// A time or a duration in seconds. Time 0 is a midnight.
pub type Seconds = u64;
pub const MINUTE: Seconds = 60;
pub const HOUR: Seconds = 60 * MINUTE;
pub const DAY: Seconds = 24 * HOUR;
pub const WEEK: Seconds = 7 * DAY;

/// The number of devices that share a role, a vehicle and their trips.
const TEAM_SIZE: usize = 7;
const YEARLY_TURNOVER: f64 = 0.3;
const WAKE_DURATION: Seconds = 20;
/// Under Doze, the app is open on a fifth of the phones that are on duty.
const MEAN_USE_DURATION: Seconds = 5 * MINUTE;
const MEAN_POCKET_DURATION: Seconds = 20 * MINUTE;
/// The time between the maintenance windows of a phone that lies still.
const MAINTENANCE_INTERVALS: Range<Seconds> = HOUR..4 * HOUR;
/// The hours in which the whole day shift is on duty.
pub const DAYTIME_HOURS: Range<u64> = 8..16;

type Sessions = Vec<Range<Seconds>>;

#[derive(Clone, Copy, PartialEq)]
enum Role {
    DayShift,
    EveningShift,
    NightShift,
    /// Stays on the site, and wakes only briefly at night.
    Resident,
    FieldTeam,
}

/// The roles of 20 consecutive teams: 45% day, 15% evening and 5% night shift, 15% residents and 20% field teams.
const ROLE_CYCLE: [Role; 20] = {
    use Role::{DayShift as D, EveningShift as E, FieldTeam as F, NightShift as N, Resident as R};
    [D, F, D, R, E, D, N, D, F, D, R, E, D, F, D, R, E, D, F, D]
};

/// The sorted, disjoint sessions of one device store.
pub struct Schedule {
    pub sessions: Sessions,
    /// The periods in which a phone under Doze is within range, awake or not.
    pub stays: Sessions,
}

impl Schedule {
    /// Returns the first time from `time` on at which the device is online.
    pub fn find_next_online_time(&self, time: Seconds) -> Option<Seconds> {
        let index = self.sessions.partition_point(|session| session.end <= time);
        self.sessions.get(index).map(|session| session.start.max(time))
    }

    /// Returns the first start or end of a session after `time`.
    pub fn find_next_change(&self, time: Seconds) -> Option<Seconds> {
        let session = self.sessions.get(self.sessions.partition_point(|session| session.end <= time))?;
        Some(if session.start > time { session.start } else { session.end })
    }

    /// Returns when a phone under Doze leaves the site, if it is there at `time`.
    pub fn find_departure_time(&self, time: Seconds) -> Option<Seconds> {
        let stay = self.stays.get(self.stays.partition_point(|stay| stay.end <= time))?;
        stay.contains(&time).then_some(stay.end)
    }

    pub fn is_online_at(&self, time: Seconds) -> bool {
        self.find_next_online_time(time) == Some(time)
    }
}

/// Returns more than `device_count` schedules, because a replaced device and its successor have one each.
pub fn generate_schedules(
    device_count: usize,
    stable_count: usize,
    day_count: u64,
    has_doze: bool,
    rng: &mut ChaCha8Rng,
) -> Vec<Schedule> {
    let end = day_count * DAY;
    let mut devices: Vec<Sessions> = (0..stable_count).map(|_| generate_stable_sessions(end, rng)).collect();
    for &role in ROLE_CYCLE.iter().cycle().take(device_count.div_ceil(TEAM_SIZE)) {
        let shifts = generate_shifts(role, day_count, rng);
        devices.extend((0..TEAM_SIZE).map(|_| generate_member_sessions(role, &shifts, has_doze, rng)));
    }
    devices.truncate(device_count);

    let mut schedules = Vec::new();
    for (index, mut sessions) in devices.into_iter().enumerate() {
        let has_doze = has_doze && index >= stable_count;
        if rng.random_bool((YEARLY_TURNOVER * day_count as f64 / 365.0).min(1.0)) {
            let replaced_at = rng.random_range(0..end);
            let index = sessions.partition_point(|session| session.start < replaced_at);
            schedules.push(create_schedule(sessions.split_off(index), has_doze, rng));
        }
        schedules.push(create_schedule(sessions, has_doze, rng));
    }
    schedules
}

fn create_schedule(sessions: Sessions, has_doze: bool, rng: &mut ChaCha8Rng) -> Schedule {
    if !has_doze {
        return Schedule { sessions, stays: Vec::new() };
    }
    let (stays, mut sessions): (Sessions, Sessions) =
        sessions.into_iter().partition(|stay| stay.end - stay.start > WAKE_DURATION);
    for stay in &stays {
        // The cycle starts earlier, so that the phone arrives in a random phase of it.
        let cycle = std::iter::once(stay.start.saturating_sub(HOUR)..stay.end);
        let uses = insert_outages(cycle, MEAN_USE_DURATION, MEAN_POCKET_DURATION, rng);
        sessions.extend(
            uses.into_iter()
                .map(|Range { start, end }| start.max(stay.start)..end)
                .filter(|session| !session.is_empty()),
        );
    }
    sessions.sort_unstable_by_key(|session| session.start);
    Schedule { sessions, stays }
}

fn generate_stable_sessions(end: Seconds, rng: &mut ChaCha8Rng) -> Sessions {
    let sessions = insert_outages(std::iter::once(0..end), 30 * DAY, 4 * HOUR, rng);
    insert_outages(sessions, DAY, 2 * MINUTE, rng)
}

/// Returns the working hours of a team on each day that it spends on the site.
fn generate_shifts(role: Role, day_count: u64, rng: &mut ChaCha8Rng) -> Sessions {
    let (start_hour, end_hour) = match role {
        Role::DayShift | Role::FieldTeam => (7, 17),
        Role::EveningShift => (14, 23),
        Role::NightShift => (22, 24 + 8),
        Role::Resident => (6, 22),
    };
    let mut trip_days = 0..0;
    let mut shifts = Vec::new();
    for day in 0..day_count {
        if role == Role::FieldTeam && day >= trip_days.end {
            let departure_day = day + rng.random_range(1..=10);
            trip_days = departure_day..departure_day + rng.random_range(1..=10);
        }
        if !trip_days.contains(&day) {
            let mut draw_time = |hour| day * DAY + hour * HOUR - 30 * MINUTE + rng.random_range(0..HOUR);
            shifts.push(draw_time(start_hour)..draw_time(end_hour));
        }
    }
    shifts
}

fn generate_member_sessions(role: Role, shifts: &Sessions, has_doze: bool, rng: &mut ChaCha8Rng) -> Sessions {
    let wake_intervals = if has_doze { MAINTENANCE_INTERVALS } else { 15 * MINUTE..HOUR };
    // A field team drives out of range in one vehicle.
    let jitter = if role == Role::FieldTeam { 5 } else { 10 * MINUTE };
    let free_weekday = rng.random_range(0..7);
    let mut sessions = Sessions::new();
    for shift in shifts.iter().filter(|shift| role == Role::Resident || shift.start / DAY % 7 != free_weekday) {
        let session = shift.start + rng.random_range(0..jitter)..shift.end + rng.random_range(0..jitter);
        while role == Role::Resident
            && let Some(wake_time) = sessions.last().map(|last| last.end + rng.random_range(wake_intervals.clone()))
            && wake_time + WAKE_DURATION < session.start
        {
            sessions.push(wake_time..wake_time + WAKE_DURATION);
        }
        sessions.push(session);
    }
    insert_outages(sessions, 3 * HOUR, 3 * MINUTE, rng)
}

/// Splits `sessions` by outages with exponentially distributed spacing and duration.
fn insert_outages(
    sessions: impl IntoIterator<Item = Range<Seconds>>,
    mean_spacing: Seconds,
    mean_duration: Seconds,
    rng: &mut ChaCha8Rng,
) -> Sessions {
    let mut draw_duration = |mean: Seconds| 1 + (-(1.0 - rng.random::<f64>()).ln() * mean as f64) as Seconds;
    let mut parts = Vec::new();
    for Range { mut start, end } in sessions {
        while start < end {
            let outage_start = start + draw_duration(mean_spacing);
            parts.push(start..outage_start.min(end));
            start = outage_start + draw_duration(mean_duration);
        }
    }
    parts
}
