//! The tables in a PostgreSQL database.

use std::borrow::Cow;
use std::net::IpAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use postgres::binary_copy::BinaryCopyInWriter;
use postgres::config::{Host, SslMode};
use postgres::types::{ToSql, Type};
use postgres::{Client, Config};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio_postgres_rustls::MakeRustlsConnect;

use super::jsonb::encode_jsonb;
use super::{
    CLEAR_RECORDS, Cursor, CursorSource, Database, INSERT_CURSOR, SCHEMA, SELECT_CURSOR, TRUNCATE_CHANGES, Transaction,
    UPDATE_CURSOR, format_effect, format_value, require_updated_cursor,
};

const CONNECTION_TIMEOUT: Duration = Duration::from_secs(30);
/// A crash of the database may undo the last transactions, together with their cursors. A follower that has lost its
/// connection within one must not keep its locks.
const SETTINGS: &str = "SET synchronous_commit = off; SET idle_in_transaction_session_timeout = '2min'";

pub struct PostgresDatabase(Client);

impl PostgresDatabase {
    pub fn connect(config: &Config, creates_tables: bool) -> Result<Self> {
        let mut config = config.clone();
        config
            .connect_timeout(CONNECTION_TIMEOUT)
            .tcp_user_timeout(CONNECTION_TIMEOUT)
            .keepalives_idle(CONNECTION_TIMEOUT);
        if let (None, Ok(password)) = (config.get_password(), std::env::var("PGPASSWORD")) {
            config.password(password);
        }
        // The records leave this computer without TLS only if the URL says so.
        if config.get_ssl_mode() == SslMode::Prefer {
            let is_local = config.get_hosts().iter().all(is_local_host) && config.get_hostaddrs().is_empty();
            config.ssl_mode(if is_local { SslMode::Disable } else { SslMode::Require });
        }
        let mut client = config.connect(create_tls_connector()?)?;
        client.batch_execute(SETTINGS)?;
        // LZ4 compresses large values several times faster than the default. A server may be built without it.
        let _ = client.batch_execute("SET default_toast_compression = lz4");
        if creates_tables {
            let schema = SCHEMA.replace("{key}", "TEXT COLLATE \"C\"").replace("{json}", "JSONB");
            let schema = schema.replace("{create view}", "CREATE OR REPLACE VIEW");
            client.batch_execute(&schema.replace("{now}", "extract(epoch FROM now())::BIGINT"))?;
        }
        Ok(Self(client))
    }
}

fn is_local_host(host: &Host) -> bool {
    let Host::Tcp(name) = host else { return true };
    name == "localhost" || name.parse().is_ok_and(|address: IpAddr| address.is_loopback())
}

/// Trusts the public certificate authorities, and those in the file that `PGSSLROOTCERT` names.
#[expect(deprecated, reason = "the program links only ring, which lacks post-quantum key exchange")]
fn create_tls_connector() -> Result<MakeRustlsConnect> {
    let mut roots = rustls::RootCertStore::from_iter(webpki_roots::TLS_SERVER_ROOTS.iter().cloned());
    if let Some(path) = std::env::var_os("PGSSLROOTCERT") {
        for certificate in CertificateDer::pem_file_iter(path).context("cannot read PGSSLROOTCERT")? {
            roots.add(certificate.context("cannot read PGSSLROOTCERT")?)?;
        }
    }
    let builder = rustls::ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into())
        .with_safe_default_protocol_versions()?;
    Ok(MakeRustlsConnect::new(builder.with_root_certificates(roots).with_no_client_auth()))
}

impl Database for PostgresDatabase {
    fn read_cursor(&mut self, site: &str) -> Result<Cursor> {
        let Some(row) = self.0.query_opt(SELECT_CURSOR, &[&site])? else {
            self.0.execute(INSERT_CURSOR, &[&site])?;
            return Ok(Cursor::default());
        };
        let numbers = Vec::from_iter((3..row.len()).map(|index| row.try_get(index)))
            .into_iter()
            .collect::<Result<Vec<i64>, _>>()?;
        Ok(Cursor::from_columns(row.try_get(0)?, row.try_get(1)?, row.try_get(2)?, numbers[..].try_into()?))
    }

    fn commit(&mut self, site: &str, edits: &Transaction, create_cursor: CursorSource<'_>) -> Result<()> {
        let mut transaction = self.0.transaction()?;
        if edits.clears_records {
            transaction.execute(CLEAR_RECORDS, &[&site])?;
        }
        if let Some(position) = edits.truncation {
            transaction.execute(TRUNCATE_CHANGES, &[&site, &position.0.cast_signed()])?;
        }
        write_rows(&mut transaction, site, edits)?;
        let cursor = create_cursor()?;
        let (numbers, report_time) = (cursor.list_numbers(), cursor.report_time.map(u64::cast_signed));
        let error = cursor.error.as_deref().map(escape_text);
        let mut columns: Vec<&(dyn ToSql + Sync)> = vec![&cursor.lineage, &error, &report_time];
        columns.extend(numbers.iter().map(|number| number as &(dyn ToSql + Sync)).chain([&site as _]));
        require_updated_cursor(transaction.execute(UPDATE_CURSOR, &columns)?)?;
        Ok(transaction.commit()?)
    }

    fn purge_deleted_rows(&mut self) -> Result<bool> {
        self.0.batch_execute("VACUUM pallas_records, pallas_changes")?;
        Ok(true)
    }
}

fn write_rows(transaction: &mut postgres::Transaction<'_>, site: &str, edits: &Transaction) -> Result<()> {
    // The binary format of `COPY` has no types, so the encoded JSONB can pass as bytes.
    let [text, number, json] = [Type::TEXT, Type::INT8, Type::BYTEA].map(|column_type| move || column_type.clone());
    if !edits.erased_positions.is_empty() {
        let positions = Vec::from_iter(edits.erased_positions.iter().map(|position| position.0.cast_signed()));
        let statement = "UPDATE pallas_changes SET op = 'delete', value = NULL WHERE site = $1 AND position = ANY($2)";
        transaction.execute(statement, &[&site, &positions])?;
    }
    for (collection, keys) in &itertools::Itertools::chunk_by(edits.replaced_keys.iter(), |key| &key.collection) {
        let ids = Vec::from_iter(keys.map(|key| escape_text(&key.id)));
        let statement = "DELETE FROM pallas_records WHERE site = $1 AND collection = $2 AND id = ANY($3)";
        transaction.execute(statement, &[&site, &escape_text(collection), &ids])?;
    }
    if !edits.records.is_empty() {
        let stream = transaction.copy_in("COPY pallas_records FROM STDIN BINARY")?;
        let mut writer = BinaryCopyInWriter::new(stream, &[text(), text(), text(), number(), json()]);
        for (collection, record) in &edits.records {
            let (version, value) =
                (record.version.0.cast_signed(), encode_jsonb(&String::from_utf8_lossy(&record.value)));
            writer.write(&[&site, &escape_text(collection), &escape_text(&record.id), &version, &value])?;
        }
        writer.finish()?;
    }
    if !edits.changes.is_empty() {
        let stream = transaction.copy_in("COPY pallas_changes FROM STDIN BINARY")?;
        let types = [text(), number(), text(), text(), text(), text(), text(), text(), number(), json()];
        let mut writer = BinaryCopyInWriter::new(stream, &types);
        for entry in &edits.changes {
            let ((operation, outcome), position) = (format_effect(entry), entry.position.0.cast_signed());
            let [collection, id, device] = [&*entry.key.collection, &entry.key.id, &entry.device].map(escape_text);
            let (write_id, value) = (entry.write_id.to_string(), format_value(entry).as_deref().map(encode_jsonb));
            writer.write(&[
                &site,
                &position,
                &collection,
                &id,
                &operation,
                &outcome,
                &write_id,
                &device,
                &entry.time_ms,
                &value,
            ])?;
        }
        writer.finish()?;
    }
    Ok(())
}

/// PostgreSQL's text has no NUL. It becomes `␀0`, and `␀` is doubled, so that distinct ids stay distinct.
fn escape_text(text: &str) -> Cow<'_, str> {
    if text.contains(['\0', '␀']) { text.replace('␀', "␀␀").replace('\0', "␀0").into() } else { text.into() }
}
