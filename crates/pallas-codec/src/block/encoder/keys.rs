//! Decides whether a key is a name, whose values get columns of their own, or data. This is not part of the format.

use foldhash::HashMap;
use xxhash_rust::xxh3::xxh3_64;

use super::Encoder;
use crate::block::columns::{CellCoder, ColumnId};
use crate::block::schema::{BlockColumn, DYNAMIC_MEMBER, PathColumn, PathId, Role, Scope};

const MAX_NAMED_MEMBERS: usize = 1024;
/// A key with this many digits is an id or a date.
const MIN_DYNAMIC_KEY_DIGITS: usize = 4;
/// A path is irregular once it has this many names, plus `NAMES_PER_MEMBER` for each member of its largest object.
const MIN_IRREGULAR_NAME_COUNT: usize = 32;
const NAMES_PER_MEMBER: usize = 3;
/// A doubtful key becomes a name once it has occurred this often, and in one of `MAX_KEY_INTERVAL` objects.
const MIN_KEY_COUNT: usize = 48;
const MAX_KEY_INTERVAL: usize = 32;

/// What is known about the keys of one path's objects.
#[derive(Default)]
pub struct KeyStatistics {
    /// Whether the objects of this path or of an ancestor keep bringing new keys.
    is_irregular: bool,
    object_count: usize,
    max_member_count: usize,
    /// The occurrences of each doubtful key, by its hash.
    counts: HashMap<u64, usize>,
}

impl KeyStatistics {
    pub fn count_object(&mut self, member_count: usize) {
        self.object_count += 1;
        self.max_member_count = self.max_member_count.max(member_count);
    }

    /// Counts `key`, which is not among the path's `name_count` names. Returns whether it becomes one.
    fn count_key(&mut self, key: &[u8], name_count: usize) -> bool {
        self.is_irregular |= name_count >= MIN_IRREGULAR_NAME_COUNT + NAMES_PER_MEMBER * self.max_member_count;
        let digit_count = key.iter().filter(|byte| byte.is_ascii_digit()).count();
        if !self.is_irregular && (digit_count < MIN_DYNAMIC_KEY_DIGITS || key.contains(&b'\\')) {
            return true;
        }
        let count = self.counts.entry(xxh3_64(key)).or_default();
        *count += 1;
        *count >= MIN_KEY_COUNT.max(self.object_count / MAX_KEY_INTERVAL)
    }
}

impl Encoder<'_> {
    /// Returns the path of the member's value. `index` is that of the member in a new object, and may predict its key.
    pub(super) fn write_key(&mut self, scope: Scope, column: ColumnId, index: usize, key: &[u8]) -> PathId {
        if let Some(path) = self.schema.find_member(scope.path, key) {
            self.cells.write_index(column, BlockColumn::PathCount, path.to_index());
            self.inherit_irregularity(scope.path, path);
            return path;
        }
        let name_count = self.schema.count_members(scope.path);
        let has_capacity = !self.schema.is_full() && name_count < MAX_NAMED_MEMBERS;
        let path = if has_capacity && self.get_hints(scope.path).keys.count_key(key, name_count) {
            self.cells.write_index(column, BlockColumn::PathCount, self.schema.get_path_count());
            self.encode_name(key);
            self.schema.add_member(&mut self.cells, scope.path, key)
        } else {
            self.cells.write_index(column, BlockColumn::PathCount, DYNAMIC_MEMBER);
            self.cells.observe(self.schema.get_column(scope.path, PathColumn::ItemIndex), index as i64);
            let key_path = self.schema.get_or_add_child(&mut self.cells, scope.path, Role::Key);
            let (name, suffix) = key.split_at(memchr::memrchr(b'"', key).map_or(0, |quote| quote + 1));
            self.encode_text(scope.enter_child(key_path), name);
            let suffix_path = self.schema.get_or_add_child(&mut self.cells, key_path, Role::Key);
            self.encode_text(scope.enter_child(suffix_path), suffix);
            self.schema.get_or_add_child(&mut self.cells, scope.path, Role::Item)
        };
        self.inherit_irregularity(scope.path, path);
        path
    }

    #[inline]
    pub(super) fn inherit_irregularity(&mut self, parent: PathId, child: PathId) {
        if self.get_hints(parent).keys.is_irregular {
            self.get_hints(child).keys.is_irregular = true;
        }
    }
}
