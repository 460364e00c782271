//! A follower's process, and the comparison of its database with a server's export.

use std::fs::File;
use std::process::{Child, Command};

use serde_json::{Value, json};

use crate::harness::{Site, TIMEOUT};

const RECORD_COLUMNS: [&str; 4] = ["collection", "id", "version", "value"];
const CHANGE_COLUMNS: [&str; 9] =
    ["position", "collection", "id", "op", "outcome", "write_id", "device", "time_ms", "value"];

/// Dropping it kills the process.
pub struct Follower {
    pub command: Command,
    process: Option<Child>,
    database_url: String,
}

impl Follower {
    /// `sources` has the arguments `--from` and `--credential`. The process is not started.
    pub fn create(site: &Site, sources: &str, database_url: &str) -> Self {
        let mut command =
            site.create_command(&format!("replica follow {sources} --database {database_url} --cache-dir cache"));
        command.stderr(File::options().create(true).append(true).open(site.get_path("follower.log")).unwrap());
        Self { command, process: None, database_url: database_url.to_owned() }
    }

    /// Issues the credential `office`, and prepares a follower of `url` into the SQLite file `hq.db`.
    pub fn create_with_sqlite(site: &Site, url: &str) -> Self {
        site.issue_credential("replica", "office");
        Self::create(site, &format!("--from {url} --credential office.credential"), &format_sqlite_url(site))
    }

    pub fn restart(&mut self) {
        self.kill();
        self.process = Some(self.command.spawn().unwrap());
    }

    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }

    /// Returns each cell as text, or nothing while the tables do not exist.
    pub fn run_query(&self, statement: &str) -> Vec<Vec<Option<String>>> {
        if let Some(path) = self.database_url.strip_prefix("sqlite://") {
            let read_rows = || {
                let connection =
                    rusqlite::Connection::open_with_flags(path, rusqlite::OpenFlags::SQLITE_OPEN_READ_WRITE)?;
                let mut statement = connection.prepare(statement)?;
                let column_count = statement.column_count();
                let read_cell = |row: &rusqlite::Row<'_>, index| match row.get(index)? {
                    rusqlite::types::Value::Integer(number) => Ok(Some(number.to_string())),
                    _ => row.get(index),
                };
                statement.query_map([], |row| (0..column_count).map(|index| read_cell(row, index)).collect())?.collect()
            };
            let rows: rusqlite::Result<_> = read_rows();
            return rows.unwrap_or_default();
        }
        let messages = postgres::Client::connect(&self.database_url, postgres::NoTls).unwrap().simple_query(statement);
        let read_row = |message| match message {
            postgres::SimpleQueryMessage::Row(row) => {
                Some((0..row.len()).map(|index| row.get(index).map(str::to_owned)).collect())
            }
            _ => None,
        };
        messages.unwrap_or_default().into_iter().filter_map(read_row).collect()
    }

    /// Waits until both tables equal the exports of the data directory `server` of the site `name`.
    #[track_caller]
    pub fn wait_for_export(&self, site: &Site, name: &str, server: &str) {
        let deadline = std::time::Instant::now() + TIMEOUT;
        loop {
            let expected = [("", &RECORD_COLUMNS[..]), ("--history", &CHANGE_COLUMNS)].map(|(option, columns)| {
                parse_export(&site.run_command(&format!("export --data-dir {server} {option}")), columns)
            });
            let actual = [
                ("pallas_records", &RECORD_COLUMNS[..], "collection, id"),
                ("pallas_changes", &CHANGE_COLUMNS, "position"),
            ]
            .map(|(table, columns, order)| {
                self.read_table(&format!("{table} WHERE site = '{name}' ORDER BY {order}"), columns)
            });
            if actual == expected || std::time::Instant::now() > deadline {
                return assert_eq!(actual, expected, "{:?}", self.run_query("SELECT * FROM pallas_sites"));
            }
            std::thread::sleep(std::time::Duration::from_millis(300));
        }
    }

    fn read_table(&self, selection: &str, columns: &[&str]) -> Vec<Vec<Value>> {
        let parse_cell = |(column, cell): (&&str, Option<String>)| match cell {
            Some(text) if ["version", "position", "time_ms", "value"].contains(column) => {
                serde_json::from_str(&text).unwrap()
            }
            cell => json!(cell),
        };
        let rows = self.run_query(&format!("SELECT {} FROM {selection}", columns.join(", ")));
        rows.into_iter().map(|row| columns.iter().zip(row).map(parse_cell).collect()).collect()
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.kill();
    }
}

pub fn format_sqlite_url(site: &Site) -> String {
    format!("sqlite://{}", site.get_path("hq.db").display())
}

/// Omits the reserved collections.
fn parse_export(text: &str, columns: &[&str]) -> Vec<Vec<Value>> {
    let lines = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let lines = lines.filter(|line| !line["collection"].as_str().unwrap().starts_with('_'));
    lines.map(|line| columns.iter().map(|column| line[column].clone()).collect()).collect()
}
