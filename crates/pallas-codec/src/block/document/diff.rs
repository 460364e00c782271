//! Finds the edits that turn the children of one container into those of another, in linear time.

use foldhash::HashMap;

use super::Subtree;

#[derive(Clone, Copy)]
pub enum Edit<'a> {
    Change { old: Subtree<'a>, new: Subtree<'a> },
    Remove { old: Subtree<'a> },
    Insert { before: Option<Subtree<'a>>, new: Subtree<'a> },
}

/// Returns the edits in order, each with the index of the old child that it affects or precedes. Returns `None` if
/// the containers have too little in common.
pub fn diff_children<'a>(old: Subtree<'a>, new: Subtree<'a>) -> Option<Vec<(usize, Edit<'a>)>> {
    let is_object = new.has_members();
    let (old, new): (Vec<_>, Vec<_>) = (old.iterate_children().collect(), new.iterate_children().collect());
    let mut pairs = match_children(&old, &new, if is_object { Subtree::get_key } else { Subtree::get_value });
    if 2 * pairs.len() < old.len().min(new.len()) {
        // An array of constant length is a vector or tuple, whose items correspond by index.
        (!is_object && old.len() == new.len()).then(|| pairs.clear())?;
    }

    let (mut edits, mut old_index, mut new_index) = (Vec::new(), 0, 0);
    for (old_end, new_end) in pairs.into_iter().chain([(old.len(), new.len())]) {
        let mut push_change = |index: usize, old: Subtree<'a>, new: Subtree<'a>| {
            edits.extend((old.text != new.text).then_some((index, Edit::Change { old, new })));
        };
        while !is_object && old_index < old_end && new_index < new_end {
            push_change(old_index, old[old_index], new[new_index]);
            (old_index, new_index) = (old_index + 1, new_index + 1);
        }
        edits.extend((old_index..old_end).map(|index| (index, Edit::Remove { old: old[index] })));
        let before = old.get(old_end).copied();
        edits.extend(new[new_index..new_end].iter().map(|&new| (old_end, Edit::Insert { before, new })));
        let changed = before.zip(new.get(new_end)).filter(|(old, new)| old.text != new.text);
        edits.extend(changed.map(|(old, &new)| (old_end, Edit::Change { old, new })));
        (old_index, new_index) = (old_end + 1, new_end + 1);
    }
    Some(edits)
}

/// Returns ascending index pairs of children with the same identity: the common prefix and suffix, and greedy
/// matches between them.
fn match_children<'a>(
    old: &[Subtree<'a>],
    new: &[Subtree<'a>],
    get_identity: fn(Subtree<'a>) -> &'a [u8],
) -> Vec<(usize, usize)> {
    let is_match = |(old, new): &(&Subtree<'a>, &Subtree<'a>)| get_identity(**old) == get_identity(**new);
    let start = old.iter().zip(new).take_while(is_match).count();
    let suffix_count = old[start..].iter().rev().zip(new[start..].iter().rev()).take_while(is_match).count();
    let (old_end, new_end) = (old.len() - suffix_count, new.len() - suffix_count);

    let mut pairs: Vec<_> = (0..start).zip(0..).collect();
    let old_indexes: HashMap<_, _> = (start..old_end).rev().map(|index| (get_identity(old[index]), index)).collect();
    for (new_index, &child) in new[..new_end].iter().enumerate().skip(start) {
        let is_ascending = |&old_index: &usize| pairs.last().is_none_or(|&(last, _)| old_index > last);
        let old_index = old_indexes.get(get_identity(child)).copied().filter(is_ascending);
        pairs.extend(old_index.zip(Some(new_index)));
    }
    pairs.extend((old_end..old.len()).zip(new_end..));
    pairs
}
