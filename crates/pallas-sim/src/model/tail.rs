//! Saving and recovering the two batches of an open extent (rules T2 and S5).
//!
//! The old server keeps appending during and after the recovery. Up to f members forget everything, any number of
//! times, and up to f others have damaged fragments.

use stateright::{Model, Property};

pub(super) const SAVED_BATCHES_SURVIVE: &str = "no batch beyond the restore point is ever saved";
pub(super) const ALL_ANSWERS_DECIDE: &str = "the answers of all members decide the restore point";

const BATCH_COUNT: usize = 2;

#[derive(Clone, Copy, Debug)]
pub struct TailModel {
    pub member_count: usize,
    pub data_count: usize,
    pub write_quorum: usize,
    pub fence_quorum: usize,
    pub fault_bound: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Fragment {
    #[default]
    Absent,
    Present,
    Unknown,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    is_forgetful: bool,
    is_damageable: bool,
    has_new_epoch: bool,
    fragments: [Fragment; BATCH_COUNT],
    /// The acknowledgements that the old server has received.
    acknowledged: [bool; BATCH_COUNT],
    /// The last answer that the successor has received.
    answer: Option<[Fragment; BATCH_COUNT]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// Sorted, because members are interchangeable.
    members: Vec<Member>,
    /// The number of batches that the successor has kept.
    restore_point: Option<usize>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Append { member: usize, batch: usize },
    Damage { member: usize, batch: usize },
    Forget { member: usize },
    Answer { member: usize },
    Decide { restore_point: usize },
}

impl TailModel {
    /// Returns the model of an ensemble with the given n, k, w and f.
    pub fn new(member_count: usize, data_count: usize, write_quorum: usize, fault_bound: usize) -> Self {
        let fence_quorum = member_count - write_quorum + fault_bound + 1;
        Self { member_count, data_count, write_quorum, fence_quorum, fault_bound }
    }

    fn count_saved_batches(&self, state: &State) -> usize {
        let count_holders = |batch: usize| state.members.iter().filter(|member| member.acknowledged[batch]).count();
        (0..BATCH_COUNT).take_while(|&batch| count_holders(batch) >= self.write_quorum).count()
    }

    /// A batch may have both k fragments and enough *absent* answers. Either decision is then explored.
    fn can_decide(&self, state: &State, restore_point: usize) -> bool {
        let count_answers = |batch: usize, expected: Fragment| {
            state.members.iter().filter(|member| member.answer.is_some_and(|answer| answer[batch] == expected)).count()
        };
        (0..restore_point).all(|batch| count_answers(batch, Fragment::Present) >= self.data_count)
            && (restore_point == BATCH_COUNT || count_answers(restore_point, Fragment::Absent) >= self.fence_quorum)
    }
}

impl Model for TailModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let create_member = |index: usize| Member {
            is_forgetful: index / self.fault_bound == 0,
            is_damageable: index / self.fault_bound == 1,
            ..Member::default()
        };
        vec![State { members: (0..self.member_count).rev().map(create_member).collect(), restore_point: None }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let is_distinct = |&member: &usize| member == 0 || state.members[member] != state.members[member - 1];
        for member in (0..self.member_count).filter(is_distinct) {
            for batch in 0..BATCH_COUNT {
                actions.extend([Action::Append { member, batch }, Action::Damage { member, batch }]);
            }
            actions.extend([Action::Forget { member }, Action::Answer { member }]);
        }
        actions.extend((0..=BATCH_COUNT).map(|restore_point| Action::Decide { restore_point }));
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        let (members, is_decided) = (&mut state.members, state.restore_point.is_some());
        match action {
            Action::Append { member, batch } if !members[member].has_new_epoch => {
                members[member].fragments[batch] = Fragment::Present;
                members[member].acknowledged[batch] = true;
            }
            Action::Damage { member, batch } if members[member].is_damageable => {
                members[member].fragments[batch] = Fragment::Unknown;
            }
            Action::Forget { member } if members[member].is_forgetful => {
                members[member].has_new_epoch = false;
                members[member].fragments = [Fragment::Absent; BATCH_COUNT];
            }
            Action::Answer { member } if !is_decided => {
                members[member].has_new_epoch = true;
                members[member].answer = Some(members[member].fragments);
            }
            Action::Decide { restore_point } if !is_decided && self.can_decide(previous, restore_point) => {
                state.restore_point = Some(restore_point);
                members.iter_mut().for_each(|member| member.answer = None);
            }
            _ => return None,
        }
        state.members.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAVED_BATCHES_SURVIVE, |model: &Self, state: &State| {
                state.restore_point.is_none_or(|restore_point| model.count_saved_batches(state) <= restore_point)
            }),
            Property::always(ALL_ANSWERS_DECIDE, |model: &Self, state: &State| {
                state.members.iter().any(|member| member.answer.is_none())
                    || (0..=BATCH_COUNT).any(|restore_point| model.can_decide(state, restore_point))
            }),
            Property::sometimes("a batch with a holder is cut after a saved one", |model: &Self, state: &State| {
                (state.restore_point, model.count_saved_batches(state)) == (Some(1), 1)
                    && state.members.iter().any(|member| member.acknowledged[1])
            }),
        ]
    }
}
