use pallas_codec::erasure::{FRAGMENT_TAG_SIZE, extract_rows};
use pallas_wire::holder_message::{MAX_ROW_RANGES, RowRange};
use pallas_wire::ids::Epoch;

use super::*;
use crate::memory_storage::MemoryStorage;

fn create_id(index: u8) -> FragmentId {
    FragmentId { index, ..FragmentId::default() }
}

fn create_stamp(placement: u64) -> Stamp {
    Stamp { epoch: Epoch::default(), placement }
}

fn list_page(storage: &mut MemoryStorage, start: FragmentId) -> (Vec<u8>, Option<FragmentId>) {
    let Ok(HolderResponse::Inventory { fragments, next, .. }) = list_fragments(storage, start) else { panic!() };
    (fragments.iter().map(|(id, _)| id.index).collect(), next)
}

#[test]
fn ranges_span_chunks_and_end_with_the_fragment() {
    let mut storage = MemoryStorage::default();
    let data: Vec<u8> = (0..2 * CHUNK_SIZE + 10).map(|offset| (offset % 251) as u8).collect();
    store_fragment(&mut storage, create_id(0), create_stamp(0), &data).unwrap();
    assert_eq!(read_range(&storage, create_id(0), 5, data.len() - 5).unwrap().unwrap(), data[5..]);
    assert_eq!(read_range(&storage, create_id(0), 5, data.len()), Ok(None));
}

#[test]
fn a_fragment_is_deleted_only_if_its_newest_stamp_is_below_the_floor() {
    let mut storage = MemoryStorage::default();
    for placement in [1, 7, 3] {
        store_fragment(&mut storage, create_id(0), create_stamp(placement), b"fragment").unwrap();
    }
    for (floor, expected_bytes) in [(7, 8), (8, 0)] {
        let request = HolderRequest::Delete { floor: create_stamp(floor), ids: vec![create_id(0)] };
        handle_request(&mut storage, request).unwrap();
        assert_eq!(storage.sum_value_bytes(Table::Fragments), expected_bytes);
    }
}

#[test]
fn a_fragment_that_does_not_fit_leaves_nothing_behind() {
    let mut storage = MemoryStorage { capacity_bytes: Some(CHUNK_SIZE as u64 + 1), ..MemoryStorage::default() };
    assert_eq!(store_fragment(&mut storage, create_id(0), create_stamp(0), &vec![1; 2 * CHUNK_SIZE]), Ok(false));
    assert_eq!(storage.sum_value_bytes(Table::Fragments), 0);
}

#[test]
fn an_inventory_is_paged_and_drops_damaged_fragments() {
    let mut storage = MemoryStorage::default();
    for index in 0..5 {
        store_fragment(&mut storage, create_id(index), create_stamp(0), &vec![1; INVENTORY_PAGE_BYTES / 2]).unwrap();
    }
    storage.corrupt_keys.insert((Table::Fragments, encode_chunk_key(create_id(1), 3)));
    storage.corrupt_keys.insert((Table::FragmentStamps, encode_record_key(create_id(3))));
    assert_eq!(list_page(&mut storage, create_id(0)), (vec![0, 2], Some(create_id(3))));
    assert_eq!(list_page(&mut storage, create_id(3)), (vec![4], None));
    assert_eq!(storage.sum_value_bytes(Table::Fragments), 3 * INVENTORY_PAGE_BYTES as u64 / 2);
}

#[test]
fn rows_come_only_from_intact_fragments_that_have_them() {
    let mut storage = MemoryStorage::default();
    let fragment: Vec<u8> = (0..128 + FRAGMENT_TAG_SIZE).map(|offset| offset as u8).collect();
    for index in 0..3 {
        store_fragment(&mut storage, create_id(index), create_stamp(0), &fragment).unwrap();
    }
    storage.corrupt_keys.insert((Table::Fragments, encode_chunk_key(create_id(1), 0)));
    let range = RowRange::new(create_id(0).stripe, create_id(0).data_count, 31..33);
    let ranges = [
        range,
        RowRange::new(create_id(0).stripe, create_id(0).data_count, 63..65),
        RowRange::new(create_id(0).stripe, range.data_count + 1, 31..33),
    ];

    let expected = [0, 2].map(|index| (index, extract_rows(&fragment[..128], 31..33).unwrap().into()));
    assert_eq!(rows::read_rows(&storage, &ranges), Ok(vec![expected.into(), vec![], vec![]]));
    assert_eq!(rows::read_rows(&storage, &vec![range; 2 * MAX_ROW_RANGES]).unwrap().len(), MAX_ROW_RANGES);
}
