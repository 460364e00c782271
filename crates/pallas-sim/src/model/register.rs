//! The register and the election (rules R1 to R4, S3 and S4) with f = 1, V = 4 and q = 3.
//!
//! The voters change from devices 0 to 3 to devices 1 to 4. A forgetful device keeps no state at all, so it can give
//! every answer that a rolled-back or cloned store could.

use std::ops::Range;

use stateright::{Model, Property};

pub(super) const ONE_WINNER: &str = "each epoch has at most one certified candidate";
pub(super) const COMMITS_SURVIVE: &str = "a certified candidate's value descends from each commit of a lower epoch";

const DEVICE_COUNT: usize = 5;
const OLD_VOTERS: Range<usize> = 0..4;
const NEW_VOTERS: Range<usize> = 1..5;
const SHARED_VOTERS: Range<usize> = 1..4;
const MAX_CANDIDATES: usize = 3;
/// An epoch's first value, the joint value and the final value.
const MAX_PROPOSALS: usize = 3;

#[derive(Clone, Copy, Debug)]
pub struct RegisterModel {
    /// At most 3. Every assignment of epochs to the candidates is explored, equal epochs included.
    pub candidate_count: usize,
    pub quorum: usize,
    pub has_joint_step: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Voters {
    #[default]
    Old,
    Joint,
    New,
}

/// The default is the genesis value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Value {
    /// The epoch and the counter.
    version: (u8, u8),
    voters: Voters,
    /// One bit for this value and for each of its ancestors.
    lineage: u16,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Device {
    is_forgetful: bool,
    promised_epoch: u8,
    value_version: (u8, u8),
    /// The version in this device's promise to each candidate that is still claiming.
    promises: [Option<(u8, u8)>; MAX_CANDIDATES],
    /// Whether it has accepted each candidate's outstanding proposal.
    acceptances: [bool; MAX_CANDIDATES],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Candidate {
    epoch: u8,
    adopted: Option<Value>,
    proposals: [Option<Value>; MAX_PROPOSALS],
    commit_count: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    devices: [Device; DEVICE_COUNT],
    candidates: [Candidate; MAX_CANDIDATES],
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Promise { candidate: usize, device: usize },
    Adopt { candidate: usize, value: Value },
    Accept { candidate: usize, device: usize, proposal: usize },
    Commit { candidate: usize },
}

impl RegisterModel {
    pub fn new(candidate_count: usize) -> Self {
        Self { candidate_count, quorum: 3, has_joint_step: true }
    }

    fn has_quorum(&self, state: &State, voters: Voters, is_counted: impl Fn(&Device) -> bool) -> bool {
        let has_set_quorum = |set: Range<usize>| {
            state.devices[set].iter().filter(|device| device.is_forgetful || is_counted(device)).count() >= self.quorum
        };
        (voters == Voters::New || has_set_quorum(OLD_VOTERS)) && (voters == Voters::Old || has_set_quorum(NEW_VOTERS))
    }

    fn adopt_value(&self, state: &mut State, candidate: usize, value: Value) -> Option<()> {
        let has_promised = |device: &Device| device.promises[candidate].is_some_and(|newest| newest <= value.version);
        (value.version.0 < state.candidates[candidate].epoch).then_some(())?;
        self.has_quorum(state, value.voters, has_promised).then_some(())?;
        state.devices.iter_mut().for_each(|device| device.promises[candidate] = None);
        state.candidates[candidate].adopted = Some(value);
        propose_value(state, candidate, value, value.voters);
        Some(())
    }

    fn commit_value(&self, state: &mut State, candidate: usize) -> Option<()> {
        let Candidate { proposals, commit_count, .. } = state.candidates[candidate];
        let value = (*proposals.get(usize::from(commit_count))?)?;
        self.has_quorum(state, value.voters, |device| device.acceptances[candidate]).then_some(())?;
        state.devices.iter_mut().for_each(|device| device.acceptances[candidate] = false);
        state.candidates[candidate].commit_count += 1;
        match value.voters {
            Voters::Old if self.has_joint_step => propose_value(state, candidate, value, Voters::Joint),
            Voters::Old | Voters::Joint => propose_value(state, candidate, value, Voters::New),
            Voters::New => {}
        }
        Some(())
    }
}

fn propose_value(state: &mut State, candidate: usize, parent: Value, voters: Voters) {
    let Candidate { epoch, proposals, commit_count, .. } = &mut state.candidates[candidate];
    let index = usize::from(*commit_count);
    let lineage = parent.lineage | 1 << (candidate * MAX_PROPOSALS + index);
    proposals[index] = Some(Value { version: (*epoch, *commit_count + 1), voters, lineage });
}

impl State {
    fn iter_certified(&self) -> impl Iterator<Item = (u8, Value)> {
        self.candidates.iter().filter_map(|candidate| Some((candidate.epoch, candidate.adopted?)))
    }

    fn iter_commits(&self) -> impl Iterator<Item = &Value> {
        self.candidates.iter().flat_map(|candidate| &candidate.proposals[..candidate.commit_count.into()]).flatten()
    }
}

impl Model for RegisterModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut states = Vec::new();
        for forgetful_devices in [&[0, 4][..], &[3]] {
            for epochs in [[1, 1, 1], [1, 1, 2], [1, 2, 2], [1, 2, 3]] {
                let mut state = State::default();
                forgetful_devices.iter().for_each(|&device| state.devices[device].is_forgetful = true);
                (0..self.candidate_count).for_each(|candidate| state.candidates[candidate].epoch = epochs[candidate]);
                states.push(state);
            }
        }
        states.dedup();
        states
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let devices = || (0..DEVICE_COUNT).filter(|&device| !state.devices[device].is_forgetful);
        for candidate in 0..self.candidate_count {
            if state.candidates[candidate].adopted.is_none() {
                actions.extend(devices().map(|device| Action::Promise { candidate, device }));
                let proposals = state.candidates.iter().flat_map(|other| other.proposals).flatten();
                actions.extend(proposals.chain([Value::default()]).map(|value| Action::Adopt { candidate, value }));
            } else {
                for proposal in 0..MAX_PROPOSALS {
                    actions.extend(devices().map(|device| Action::Accept { candidate, device, proposal }));
                }
                actions.push(Action::Commit { candidate });
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        match action {
            Action::Promise { candidate, device } => {
                let (epoch, device) = (state.candidates[candidate].epoch, &mut state.devices[device]);
                (epoch > device.promised_epoch).then_some(())?;
                device.promised_epoch = epoch;
                device.promises[candidate] = Some(device.value_version);
            }
            Action::Adopt { candidate, value } => self.adopt_value(&mut state, candidate, value)?,
            Action::Accept { candidate, device, proposal } => {
                let (proposer, device) = (&state.candidates[candidate], &mut state.devices[device]);
                (proposer.epoch >= device.promised_epoch).then_some(())?;
                device.promised_epoch = proposer.epoch;
                device.value_version = device.value_version.max(proposer.proposals[proposal]?.version);
                device.acceptances[candidate] |= proposal == usize::from(proposer.commit_count);
            }
            Action::Commit { candidate } => self.commit_value(&mut state, candidate)?,
        }
        // The devices of both voter sets are interchangeable.
        state.devices[SHARED_VOTERS].sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_WINNER, |_, state: &State| {
                state.iter_certified().is_sorted_by(|(epoch, _), (next_epoch, _)| epoch < next_epoch)
            }),
            Property::always(COMMITS_SURVIVE, |_, state: &State| {
                state.iter_certified().all(|(epoch, adopted)| {
                    state.iter_commits().all(|value| value.version.0 >= epoch || value.lineage & !adopted.lineage == 0)
                })
            }),
            Property::sometimes("a successor completes an adopted voter change", |_, state: &State| {
                state.candidates.iter().any(|candidate| {
                    candidate.adopted.is_some_and(|value| value.voters == Voters::Joint) && candidate.commit_count == 2
                })
            }),
        ]
    }
}
