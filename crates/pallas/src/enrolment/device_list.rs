//! The CSV file of devices to invite, and the TOML file that defines their roles.

use std::collections::{BTreeMap, HashMap};
use std::io::Read;

use anyhow::{Context, bail, ensure};
use pallas_wire::identity::Access;
use serde::Deserialize;

use crate::spreadsheet::SpreadsheetReader;

/// In order of preference: next to a column "device name", a column "name" is likely to hold a person's name.
const NAME_COLUMNS: &[&str] = &["device name", "name", "device"];
const ROLE_COLUMNS: &[&str] = &["role", "device role", "roles"];
/// A column whose name has one of these words probably restricts access, and must not be ignored.
const ROLE_WORDS: &str = "role roles rôle rôles rol job function fonction función funcion função position poste puesto \
    cargo cadre designation profession occupation profile profil perfil access permission permissions rights";
/// More than the devices of a whole fleet.
const MAX_DEVICES: usize = 20_000;

#[derive(Debug, PartialEq, Eq)]
pub struct ListedDevice {
    pub name: String,
    /// Empty if the list has no role column.
    pub role: String,
    pub access: Access,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RoleDefinition {
    read: Vec<String>,
    write: Vec<String>,
}

/// The collections of each named role.
#[derive(Default, Deserialize)]
pub struct Roles(BTreeMap<String, RoleDefinition>);

impl Roles {
    fn resolve_role(&self, name: &str) -> anyhow::Result<(String, Access)> {
        let find_ignoring_case = || self.0.iter().find(|(role, _)| role.to_lowercase() == name.to_lowercase());
        let (role, RoleDefinition { read, write }) =
            self.0.get_key_value(name).or_else(find_ignoring_case).with_context(|| {
                format!("role {name:?} is not among {:?}; correct it, or define it in the --roles file", self.0.keys())
            })?;
        Ok((role.clone(), Access { read: read.iter().cloned().collect(), write: write.iter().cloned().collect() }))
    }
}

/// Reads the devices of a CSV file. With a role column every device needs a role, so that an empty cell never grants
/// `default_access`.
pub fn read_device_list(
    input: impl Read + Send,
    roles: &Roles,
    default_access: &Access,
) -> anyhow::Result<Vec<ListedDevice>> {
    let reader = SpreadsheetReader::new(input, NAME_COLUMNS)?;
    let name_index = reader.find_column(NAME_COLUMNS).expect("the header contains a key column");
    let role_index = reader.find_column(ROLE_COLUMNS);
    ensure!(role_index.is_some() || roles.0.is_empty(), "the header has no column \"role\"; add it, or omit --roles");
    ensure!(
        role_index.is_none() || !roles.0.is_empty(),
        "the file has a role column, but no role is defined; pass --roles FILE, or delete the column"
    );
    if role_index.is_none() && *default_access == Access::default() {
        let mut other_columns = reader.columns().to_vec();
        other_columns.remove(name_index);
        other_columns.retain(|name| !name.is_empty());
        if let Some(name) = other_columns.iter().find(|name| has_role_word(name)) {
            bail!("column {name:?} looks like roles; rename it to \"role\" and pass --roles FILE, or delete it");
        }
        if !other_columns.is_empty() {
            eprintln!(
                "warning: the columns {other_columns:?} are ignored, and each device may read and write everything"
            );
        }
    }
    let (mut devices, mut lines_by_name) = (Vec::new(), HashMap::new());
    for row in reader {
        let row = row?;
        let (line, name) = (row.line, normalize_cell(&row.cells[name_index]));
        pallas_net::validate_name(&name).with_context(|| format!("line {line}"))?;
        if let Some(first_line) = lines_by_name.insert(name.to_lowercase(), line) {
            bail!("line {line}: device {name:?} is also on line {first_line}; give each device its own name");
        }
        let role = role_index.map(|index| roles.resolve_role(&normalize_cell(&row.cells[index]))).transpose();
        let (role, access) =
            role.with_context(|| format!("line {line}"))?.unwrap_or((String::new(), default_access.clone()));
        devices.push(ListedDevice { name, role, access });
        ensure!(devices.len() <= MAX_DEVICES, "the file lists more than {MAX_DEVICES} devices; split it");
    }
    ensure!(!devices.is_empty(), "the file lists no device below its header");
    Ok(devices)
}

fn has_role_word(column_name: &str) -> bool {
    let is_role_word = |word: &str| word.ends_with("role") || ROLE_WORDS.split(' ').any(|known| known == word);
    column_name.to_lowercase().split(|character: char| !character.is_alphabetic()).any(is_role_word)
}

/// Removes what is invisible in a spreadsheet, so that a name can later be typed as it is printed.
fn normalize_cell(cell: &str) -> String {
    cell.replace(['\u{200b}', '\u{feff}'], "").split_whitespace().collect::<Vec<_>>().join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_with_roles(csv: &str) -> anyhow::Result<Vec<ListedDevice>> {
        let roles = toml::from_str("clerk = { read = ['*'], write = ['stock'] }").unwrap();
        read_device_list(csv.as_bytes(), &roles, &Access::default())
    }

    #[test]
    fn role_column_sets_the_access_of_each_device() {
        let devices = read_with_roles("Name;Device_Name;Role\nAna; Store\u{a0}1 ;CLERK\n").unwrap();
        let access = Access { write: ["stock".to_owned()].into_iter().collect(), ..Access::default() };
        assert_eq!(devices, [ListedDevice { name: "Store 1".into(), role: "clerk".into(), access }]);
    }

    #[test]
    fn role_column_without_definitions_asks_for_the_roles_file() {
        for column in ["role", "Job role", "Rôle", "UserRole", "Fonction"] {
            let csv = format!("name,{column}\na,Nurse\n");
            let result = read_device_list(csv.as_bytes(), &Roles::default(), &Access::default());
            assert!(result.unwrap_err().to_string().contains("pass --roles FILE"), "{column}");
        }
    }

    #[test]
    fn ambiguous_lists_are_refused() {
        let cases = [
            ("name,role\na,clerk\nA,clerk\n", "line 3: device \"A\" is also on line 2"),
            ("name,role\na,\n", "line 2: role \"\" is not among"),
            ("name,role\n,clerk\n", "line 2: name \"\""),
            ("name,job\na,clerk\n", "the header has no column \"role\""),
            ("name,role\n", "the file lists no device"),
        ];
        for (csv, expected) in cases {
            let message = format!("{:#}", read_with_roles(csv).unwrap_err());
            assert!(message.starts_with(expected), "expected {expected:?}, actual {message:?}");
        }
    }
}
