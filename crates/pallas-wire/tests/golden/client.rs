//! One of each client message, query, result, operation and outcome.

use pallas_codec::entry::*;
use pallas_wire::client_message::*;
use pallas_wire::envelope::*;
use pallas_wire::erasure::BranchPosition;
use pallas_wire::index::*;
use pallas_wire::query::*;
use pallas_wire::untagged_producers::UntaggedProducers;
use pallas_wire::write::{Change, Receipt, Write};

const WRITE_ID: WriteId = WriteId { producer: ProducerId([1; 12]), sequence: 2 };
const POSITION: WritePosition = WritePosition(3);

fn create_key() -> RecordKey {
    RecordKey { collection: "patients".into(), id: "p-1".into() }
}

fn create_cursor() -> IndexCursor {
    IndexCursor { term: IndexTerm(vec![4]), id: "p-2".into() }
}

fn create_receipts() -> Vec<Receipt> {
    let outcomes = [Outcome::Applied, Outcome::Overwrote, Outcome::Conflict, Outcome::Lost, Outcome::Refused];
    outcomes.map(|outcome| Receipt { write_id: WRITE_ID, position: POSITION, outcome }).into()
}

fn create_page<Item, Cursor>(item: Item, next: Cursor) -> Page<Item, Cursor> {
    Page { items: vec![item], next: Some(next) }
}

fn create_offer(value: &str) -> ClientRequest {
    let changes = [Operation::Put, Operation::Patch, Operation::Increment, Operation::Delete].map(|operation| Change {
        if_version: Some(POSITION),
        read_version: Some(WritePosition(5)),
        ..Change::new(create_key(), operation, value.to_owned())
    });
    let write = Write { id: WRITE_ID, previous_producer_write: Some(WRITE_ID), time_ms: -6, changes: changes.into() };
    ClientRequest::LegacyOffer { writes: vec![write], is_outbox_start: true, has_backlog: false }
}

pub fn create_envelope_offer() -> ClientRequest {
    let context = WriteContext {
        branch: 0x0607,
        known_marker: Some(BranchPosition { branch: 0x0809, position: POSITION }),
        earlier_markers: vec![BranchPosition { branch: 0x0a0b, position: POSITION }],
        seen_attachments: [WritePosition(10)].into(),
        has_unknown_read_versions: true,
        is_marker_inferred: true,
    };
    let envelope = Envelope {
        outbox_id: Some(OutboxId([11; 8])),
        context,
        untagged_producers: Some(UntaggedProducers {
            store_tag: [12; 3],
            earlier_tags: vec![[13; 3]],
            is_complete: true,
        }),
        write: create_offer("{}").list_writes().remove(0),
    };
    ClientRequest::Offer { is_outbox_start: true, has_backlog: false, envelopes: vec![envelope] }
}

fn list_queries() -> Vec<Query> {
    let (after, limit, order) = (POSITION, 7, SortOrder::Descending);
    let filter = ChangeFilter { collection: Some("patients".into()), id_prefix: "p".into() };
    let create_index_query =
        |condition, order| Query::Index { name: "name".into(), condition, after: Some(create_cursor()), limit, order };
    let (collection, prefix) = (String::from("stock"), String::from("o"));
    let condition = IndexCondition::Range { min: Some("1".into()), max: Some("2".into()) };
    let selection = Selection::Prefix { collection: collection.clone(), prefix: prefix.clone() };
    vec![
        Query::Position,
        Query::Receipt(WRITE_ID),
        Query::Get { key: create_key() },
        Query::List { collection, prefix, after: Some("ors".into()), limit, order, as_of: Some(POSITION) },
        Query::History { key: create_key(), after, limit },
        Query::Changes { filter: filter.clone(), after, limit },
        Query::Conflicts { filter, after, limit },
        create_index_query(IndexCondition::Equal("1".into()), SortOrder::Ascending),
        create_index_query(IndexCondition::Prefix("a".into()), order),
        Query::Updates { selection, after, limit },
        Query::Updates { selection: Selection::Index { name: "age".into(), condition }, after, limit },
        Query::Collections { after: Some("stock".into()), limit },
    ]
}

pub fn list_requests() -> Vec<ClientRequest> {
    let create_read = |query| ReadRequest { read_id: 8, query, producers: vec![WRITE_ID.producer], allow_stale: false };
    let requests = [
        ClientRequest::Inquire(vec![WRITE_ID]),
        ClientRequest::RequestCredit { bytes: 900 },
        create_offer("{}"),
        create_offer(&"compressed".repeat(50)),
        ClientRequest::WatchSaved(POSITION),
        ClientRequest::WatchSealed(POSITION),
    ];
    list_queries().into_iter().map(create_read).map(ClientRequest::Read).chain(requests).collect()
}

fn list_results() -> Vec<Result<QueryResult, QueryError>> {
    let record = Record { id: "p-1".into(), value: "{}".into(), version: WritePosition(10) };
    let entry = LogEntry {
        position: POSITION,
        write_id: WRITE_ID,
        device: "ward".into(),
        time_ms: 11,
        key: create_key(),
        operation: Operation::Patch,
        value: "{}".into(),
        outcome: Outcome::Conflict,
    };
    let create_index = |text| IndexDefinition { collection: "patients".into(), field: "name".into(), text };
    let create_updates = |update, text| QueryResult::Updates(create_page(update, POSITION), Some(create_index(text)));
    vec![
        Ok(QueryResult::Position),
        Ok(QueryResult::Receipt(create_receipts().pop())),
        Ok(QueryResult::Record(Some(record.clone()))),
        Ok(QueryResult::Record(Some(Record { value: "compressed".repeat(50).into(), ..record.clone() }))),
        Ok(QueryResult::Records(create_page(record.clone(), "p-2".into()))),
        Ok(QueryResult::Entries(create_page(entry.clone(), POSITION))),
        Ok(QueryResult::Matches(create_page(record.clone(), create_cursor()), create_index(TextMatching::Folded))),
        Ok(create_updates(RecordUpdate::Changed(record.clone()), TextMatching::Words)),
        Ok(create_updates(RecordUpdate::Deleted { id: "p-1".into() }, TextMatching::Exact)),
        Ok(QueryResult::Conflicts(create_page(Conflict { entry, previous: Some(record) }, POSITION))),
        Ok(QueryResult::Collections(create_page("patients".into(), "stock".into()))),
        Err(QueryError::Invalid("cause".into())),
        Err(QueryError::UnknownIndex("name".into())),
        Err(QueryError::IndexBuilding("name".into())),
    ]
}

pub fn list_replies() -> Vec<ClientReply> {
    let progress = RestoreProgress { verified_bytes: 12, total_bytes: 13, remaining_seconds: Some(14) };
    let notices = [SiteState::Restoring(progress), SiteState::Serving, SiteState::NoQuorum].map(|state| SiteNotice {
        number: 15,
        state,
        saved_position: WritePosition(16),
        sealed_position: POSITION,
        credit_bytes: 17,
        space: Some(SiteSpace { is_full: false, attachment_free_bytes: 18, max_write_bytes: 19 }),
        erased_position: WritePosition(20),
    });
    let answers = list_results().into_iter().map(|result| {
        let answer = QueryAnswer { position: POSITION, included_writes: vec![WRITE_ID], result };
        Ok(ReadAnswer { answer, is_confirmed: true })
    });
    let refusals = [ReadRefusal::Restoring, ReadRefusal::NoQuorum, ReadRefusal::Overloaded, ReadRefusal::Forbidden];
    let reads = answers.chain(refusals.map(Err)).map(|result| ClientReply::Read { read_id: 21, result });
    let replies = [
        ClientReply::Logged { receipts: create_receipts() },
        ClientReply::Credit { bytes: 220 },
        ClientReply::Saved { receipts: create_receipts(), credit_bytes: 230 },
        ClientReply::Revoked,
    ];
    reads.chain(notices.map(ClientReply::Notice)).chain(replies).collect()
}
