//! An export's file is private and complete, and has the encoding that its name says.

use std::os::unix::fs::{PermissionsExt, symlink};

use super::*;

#[test]
fn an_export_through_a_link_is_private_and_atomic() {
    let (site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "stock/ors", &json!({}));
    symlink("monday.ndjson", site.get_path("latest.ndjson")).unwrap();
    site.run_command("export --data-dir primary --output latest.ndjson");
    site.assert_command_fails("export --data-dir primary --collection stok --output latest.ndjson", "no collection");
    assert!(site.get_path("latest.ndjson").is_symlink());
    assert_eq!(site.get_path("monday.ndjson").metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(run_import(&site, "--data-dir primary monday.ndjson"), [0, 1, 0]);
}

#[test]
fn file_names_decide_the_compression_and_the_collection() {
    let (site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "stock/ors", &json!({}));
    for name in ["site.ndjson.gz", "site.csv.zst"] {
        site.run_command(&format!("export --data-dir primary --output {name}"));
        assert_eq!(run_import(&site, &format!("--data-dir primary {name}")), [0, 1, 0]);
    }
    write_file(&site, "beds.csv", "id\n1\n");
    let file = std::fs::File::open(site.get_path("beds.csv")).unwrap();
    let output = site.create_command("import --dry-run -").stdin(file).output().unwrap();
    assert!(!output.status.success(), "standard input has named a collection");
}
