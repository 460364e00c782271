//! The records that files yield, and the round trip through each export format.

use std::io::Write;

use clap::Parser;
use pallas_codec::entry::WritePosition;
use pallas_wire::collection::CHUNK_COLLECTION;
use pallas_wire::query::Record;

use super::*;
use crate::export::line::ExportLine;
use crate::export::table::Columns;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: RowOptions,
}

fn read_changes(file_name: &str, content: impl AsRef<[u8]>, arguments: &str) -> Result<Vec<Change>> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().join(file_name);
    std::fs::write(&path, content)?;
    let options = Arguments::try_parse_from(["import"].into_iter().chain(arguments.split_whitespace()))?.options;
    let source = Source::open(Input::open(&path)?, None, &options)?;
    source.read_rows(&mut RowChecker::default(), &ProgressBar::hidden())?.map(|row| Ok(row??.change)).collect()
}

/// Returns `collection/id value` for each row.
#[track_caller]
fn read_records(file_name: &str, content: impl AsRef<[u8]>, arguments: &str) -> Vec<String> {
    let format_change =
        |Change { key, value, .. }| format!("{}/{} {}", key.collection, key.id, String::from_utf8_lossy(&value));
    read_changes(file_name, content, arguments).unwrap().into_iter().map(format_change).collect()
}

#[test]
fn every_spelling_of_a_table_gives_the_same_records() {
    let files = [
        "id,price,day,paid\n007,1234.50,2026-01-31,true\n008,-2,2026-02-01,\n",
        "\u{feff}Stock, north;;;\r\n;;;\r\nid;price;day;paid\r\n#meta+id;#value;#date;\r\n007;1.234,50;31.01.2026;TRUE\r\n008;-2;1.2.2026\r\n",
        "Site\tNorth\tJanuary\nid\tprice\tday\tpaid\n 007\t1,234.50\t1/31/2026\tTrue\n\n008\t−2\t2/1/2026\t \t\n",
        "id,price,day,paid\n007,\"1\u{a0}234,50\",31-Jan-2026,true\n008,-2,\"February 1, 2026\",",
        "id, price, day, paid\n007, 1234.50, 2026/1/31, true\n008, -2, 2026/2/1, \n",
        "id,price,day,paid\n007,１２３４．５０,２０２６／１／３１,true\n008,－２,２０２６／２／１,\n",
    ];
    let expected = [
        r#"stock/007 {"id":"007","price":1234.50,"day":"2026-01-31","paid":true}"#,
        r#"stock/008 {"id":"008","price":-2,"day":"2026-02-01"}"#,
    ];
    files.into_iter().for_each(|file| assert_eq!(read_records("stock.csv", file, ""), expected, "{file:?}"));
}

#[test]
fn one_code_keeps_its_whole_column_text() {
    for code in ["0012", "12345678901234567890", "+4912", "12E3", "n/a", "1.2.3", "1,23,4", "1.", "01/02/26"] {
        let records = read_records("t.csv", format!("ID,code,ward_id\n1,12,5\n2,\"{code}\",\n"), "");
        let expected = [r#"t/1 {"ID":"1","code":"12","ward_id":"5"}"#, &format!(r#"t/2 {{"ID":"2","code":"{code}"}}"#)];
        assert_eq!(records, expected);
    }
}

#[test]
fn reads_the_negative_numbers_of_accountants() {
    let records = read_records("t.csv", "id,a,b,c\n1,(3.50),3.5-,(555)\n", "");
    assert_eq!(records, [r#"t/1 {"id":"1","a":-3.50,"b":-3.5,"c":"(555)"}"#]);
}

#[test]
fn options_settle_ambiguous_cells() {
    let file = "id;a;b\n1;1.234;01/02/2026\n";
    for (arguments, expected) in [
        ("--decimal-separator comma --date-order dmy", r#""a":1234,"b":"2026-02-01""#),
        ("--decimal-separator point --date-order mdy", r#""a":1.234,"b":"2026-01-02""#),
        ("--text *", r#""a":"1.234","b":"01/02/2026""#),
    ] {
        assert_eq!(read_records("t.csv", file, arguments), [format!(r#"t/1 {{"id":"1",{expected}}}"#)]);
    }
}

#[test]
fn serial_dates_are_never_taken_for_numbers_without_an_option() {
    for file in
        ["id,dateOfBirth\n1,9000\n2,29221\n", "id,x\n1,46053\n2,46054\n3,45001\n", "id,x\n1,2026-02-01\n2,46053\n"]
    {
        let error = format!("{:#}", read_changes("t.csv", file, "").unwrap_err());
        assert!(error.contains("serial number of the date") && error.contains("--serial-dates"), "{error}");
    }
    for (cell, arguments, expected) in [
        ("46053", "--serial-dates day", r#""2026-01-31""#),
        ("44591", "--serial-dates day --date-system 1904", r#""2026-01-31""#),
        ("46053.75", "--serial-dates day", r#""2026-01-31T18:00:00""#),
        ("46053", "--no-serial-dates day", "46053"),
    ] {
        let actual = read_records("t.csv", format!("id,day\n1,{cell}\n"), arguments);
        assert_eq!(actual, [format!(r#"t/1 {{"id":"1","day":{expected}}}"#)]);
    }
    let expected = read_records("t.csv", "name,day\na,2026-01-31\nb,2026-02-13\n", "--generate-ids");
    assert_eq!(
        read_records("t.csv", "name,day\na,46053\nb,13.2.2026\n", "--generate-ids --serial-dates day"),
        expected
    );
    let quantities =
        "id,price,birth,cost_per_day,stock\n1,45000,1987,12001,46053\n2,40500,1990,12002,7\n3,41000,2001,12003,46055\n";
    assert_eq!(read_records("t.csv", quantities, "").len(), 3);
}

#[test]
fn generated_ids_keep_equal_rows_and_do_not_depend_on_other_rows() {
    let records = read_records("t.csv", "Prices\n\ncountry,price\nID,1\nID,1\n", "--generate-ids");
    assert!(records.len() == 2 && records[0] != records[1] && records[0].ends_with(r#"{"country":"ID","price":1}"#));
    assert_eq!(read_records("t.csv", "country;price\nPS;2\nID;1\nID;1\n", "--generate-ids")[1..], records);
}

#[test]
fn a_line_keeps_its_text_and_names_its_key() {
    for (line, arguments, expected_key) in [
        (r#"{"resourceType":"Patient","id":"a/é","n":1.50}"#, "", "Patient/a/é"),
        (r#"{"resourceType":"Patient","id":"a"}"#, "--collection people", "people/a"),
        (r#"{"id": 12345678901234567890123, "collection":"x", "value":{}, "n":1}"#, "", "t/12345678901234567890123"),
        (r#"{"ward":"a","bed":2}"#, "--id ward --id bed", "t/a:2"),
    ] {
        let records = read_records("t.000.txt", format!("\u{feff}\r\n{line}\r\n\r\n"), arguments);
        assert_eq!(records, [format!("{expected_key} {line}")]);
    }
}

#[test]
fn reads_compressed_files_and_refuses_truncated_ones() {
    let content = b"id\n1\n";
    let mut gzip = flate2::write::GzEncoder::new(Vec::new(), Default::default());
    gzip.write_all(content).unwrap();
    for (name, file) in [("t.csv.gz", gzip.finish()), ("t.csv.zst", zstd::encode_all(&content[..], 0))] {
        let file = file.unwrap();
        assert_eq!(read_records(name, &file, ""), [r#"t/1 {"id":"1"}"#]);
        assert!(read_changes(name, &file[..file.len() - 2], "").is_err());
    }
}

#[test]
fn errors_name_the_line_and_the_cause() {
    let cases: [(&[u8], &str); 20] = [
        (b"{\"id\":1}\n\n{\"id\":2,}\n", "line 3: invalid JSON: trailing comma at column 9"),
        (b"[{\"id\":1},\n\"x\"]", "line 2: expected a JSON object"),
        (b"[{\"id\":1},\n{\"id\":2}", "line 2: invalid JSON: the file is truncated"),
        (b"{\n\"id\":1,\n}", "line 3: invalid JSON"),
        (b"{\"rows\":[{\"id\":\"a\",\"key\":\"a\"}]}", "include_docs=true"),
        (b"id,item,quantity,unit\n1,ors,300,box\n2,zinc,3", "line 3 has fewer cells"),
        (b"{\"name\":1}", "line 1: member \"id\" is missing"),
        (b"{\"id\":\"\"}", "line 1: the record id has 0 bytes"),
        (b"{\"id\":\"\xe9\"}", "line 1: the text is not UTF-8"),
        (b"{\"collection\":\"_other\",\"id\":\"1\",\"value\":{}}", "is reserved"),
        (b"id,a\n1,x\n1,x\n1,y\n", "line 4: id \"1\" is also that of line 2"),
        (b"id,a\n1,\"x\ny\"\n ,z\n", "line 4: the id in column \"id\" is empty"),
        (b"id,a\n1.23457E+17,x\n", "line 2: a spreadsheet has rounded id"),
        (b"id,a\n1,x,y,z,w\n", "line 2 has more cells"),
        (b"id,a\n1,01/01/2026\n2,01/02/2026\n", "line 3: \"01/02/2026\" in column \"a\" is ambiguous"),
        (b"id,a\n1,\"1,234\"\n", "pass --decimal-separator"),
        (b"id,a\n1,2\nTotal:,2\n", "line 3: the last row looks like a total"),
        (b"{\"id\":1}\r{\"id\":2}\r", "line 1: lines end with a carriage return"),
        (b"id,a\n1,\"x\n2,y\n", "line 2: a quotation mark is never closed"),
        (b"name,a\nx,y\n", "--generate-ids"),
    ];
    for (file, expected) in cases {
        let message = read_changes("t", file, "").unwrap_err().to_string();
        assert!(message.contains(expected), "expected {expected:?} in {message:?}");
    }
}

fn create_record(id: &str, value: &[u8]) -> Record {
    Record { id: id.to_owned(), value: value.to_vec().into(), version: WritePosition(1) }
}

#[test]
fn a_csv_export_keeps_every_type_and_contains_no_formula() {
    let records = [
        create_record("007", br#"{"a":"12","b":12,"c":"","d":null,"_id":"true","=e":{"f":[1.50]},"__text":-1}"#),
        create_record("=1+1", br#"{"a":"=cmd()","b":"'+1","c":"-5","d":"x\r\n\"y\",","_id":"\"z\"","=e":" @a"}"#),
        create_record(" ", b"{}"),
        create_record("#a", br#"{"":1," a":2,"\"a\"":3,"z":"x\r"}"#),
    ];
    let mut columns = Columns::default();
    records.iter().for_each(|record| columns.add_record(record).unwrap());
    let mut writer = ::csv::Writer::from_writer(Vec::new());
    let rows = records.iter().map(|record| columns.format_row("stock", record).unwrap());
    for row in [columns.format_header()].into_iter().chain(rows) {
        assert!(row.iter().all(|cell| cell == "-1" || !cell.trim().starts_with(['=', '+', '-', '@'])), "{row:?}");
        writer.write_record(row).unwrap();
    }
    let changes = read_changes("t.csv", writer.into_inner().unwrap(), "").unwrap();
    assert_eq!(Vec::from_iter(changes.iter().map(|change| create_record(&change.key.id, &change.value))), records);
}

#[test]
fn an_ndjson_export_has_one_line_for_indented_and_binary_values() {
    let mut file = Vec::new();
    ExportLine::from_record("stock", &create_record("a\nb", b"{\r\n\"n\": 1e3}")).write_to(&mut file).unwrap();
    ExportLine::from_record(CHUNK_COLLECTION, &create_record("c", b" 1\n")).write_to(&mut file).unwrap();
    assert_eq!(read_records("t", file, ""), ["stock/a\nb {  \"n\": 1e3}", "_attachment_chunks/c  1\n"]);
}

#[test]
fn generated_ids_depend_on_the_file_name_but_not_on_column_types_or_order() {
    let read_id = |file_name, text| read_changes(file_name, text, "--generate-ids").unwrap().remove(0).key.id;
    let expected = read_id("january.csv", "item,quantity\nors,5.50\n");
    assert_eq!(read_id("january.csv", "item,quantity\nors,5.50\ngauze,n/a\n"), expected);
    assert_eq!(read_id("January.tsv", "Quantity\tnote\titem\n5,5\t\tors\n"), expected);
    assert_ne!(read_id("february.csv", "item,quantity\nors,5.50\n"), expected);
}

#[test]
fn the_collection_is_the_file_name_without_extensions_and_numbers() {
    for (file_name, expected) in [("public.stock.csv", "public.stock"), ("stock.2026-01.001.CSV", "stock")] {
        assert_eq!(read_changes(file_name, "id\n1\n", "").unwrap()[0].key.collection, expected);
    }
}

#[test]
fn the_header_is_neither_a_title_nor_data() {
    let files = [
        "item,lot,,\nors,a,urgent,call\nzinc,b,,\n",
        "item,lot,,\nors,1,urgent,call\nzinc,2,late,call\n",
        "Site:,North,Month:,March\nitem,lot,quantity,unit\nors,a,3,box\nzinc,b,4,box\n",
        "Site: North,Month: March\nitem,lot\nors,a\nzinc,b\n",
        "Stock report,March\nPrinted,2026-03-01\nitem,lot,quantity\nors,a,3\nzinc,b,4\n",
        "Stock,2026-03-01\nitem,quantity\nors,3\nzinc,4\n",
        "Stock\nNorth\nMarch\nitem,lot\nors,a\nzinc,b\n",
        "item,2025,2026\nors,n/a,n/a\nzinc,3,4\n",
        "item,language\nors,id\nzinc,en\n",
        ",item\n0,ors\n1,zinc\n",
        "item,quantity\n#item,#value\nors,3\nzinc,4\n",
    ];
    for file in files {
        let records = read_records("t.csv", file, "--generate-ids");
        let has_item = |index: usize, item| records[index].contains(&format!(r#""item":"{item}""#));
        assert!(records.len() == 2 && has_item(0, "ors") && has_item(1, "zinc"), "{file:?}: {records:?}");
    }
    assert_eq!(read_records("t.csv", "id,bed\n#a1,#b2\n#a2,#b3\n", "").len(), 2);
    assert_eq!(read_records("t.csv", "Site,North\nid,bed\na,b\n", ""), [r#"t/a {"id":"a","bed":"b"}"#]);
}

#[test]
fn an_ambiguous_header_needs_its_line() {
    let files = ["Site,North\nitem,quantity\nors,3\n", "ors,3\nzinc,4\nsoap,5\n", "name,,\nAna,urgent,call\nOmar,,\n"];
    for file in files {
        let message = read_changes("t.csv", file, "--generate-ids").unwrap_err().to_string();
        assert!(message.contains("--header-line"), "{file:?}: {message}");
        assert_eq!(read_records("t.csv", file, "--generate-ids --header-line 1").len(), 2);
        assert_eq!(read_records("t.csv", file, "--generate-ids --header-line 2").len(), 1);
    }
}

#[test]
fn every_layout_of_json_gives_the_same_records() {
    let [first, second] = [r#"{"_id":"a","n":1.50,"s":"x \" ]\\"}"#, r#"{"_id":"b"}"#];
    let indented = first.replace(",\"", ",\n  \"");
    let files = [
        format!("[{first},{second}]"),
        format!("[\n  {indented} ,\n  {second}\n]\n[]"),
        format!("{indented}\n{second}"),
        format!(r#"{{"docs":[{first},{second},{{"_id":"c","_deleted":true}}],"bookmark":"x"}}"#),
        format!(
            r#"{{"total_rows":4,"rows":[{{"doc":{first}}},{{"doc":null}},{{"doc":{{"_id":"_design/v"}}}},
            {{"id":"b","doc":{second}}}],"offset":0}}"#
        ),
    ];
    for file in files {
        assert_eq!(read_records("t.json", &file, ""), [format!("t/a {first}"), format!("t/b {second}")], "{file}");
    }
    let sample = r#"{"id":"s1","collection":"venous","value":11.2}"#;
    assert_eq!(read_records("t.json", sample, ""), [format!("t/s1 {sample}")]);
}

#[test]
fn a_full_width_title_above_text_is_not_the_header() {
    for file in [
        "Patient list,North clinic,March\nname,village,note\nAna,North,new\nOmar,South,call\n",
        "Ward,Maternity\nName,Village\nAna,North\nOmar,North\n",
        "Orodha ya wagonjwa,Kaskazini\njina,kijiji\nAna,Mto\nOmar,Mlima\n",
    ] {
        let message = read_changes("t.csv", file, "--generate-ids").unwrap_err().to_string();
        assert!(message.contains("--header-line"), "{file:?}: {message}");
        let expected = read_records("t.csv", file.split_once('\n').unwrap().1, "--generate-ids");
        assert_eq!(read_records("t.csv", file, "--generate-ids --header-line 2"), expected);
    }
}

#[test]
fn a_point_before_three_digits_is_ambiguous_unless_the_file_has_decimal_points() {
    for file in [
        "id,n,price\na,1.500,\"2,5\"\n",
        "id,n,price\na,1.500,\"2,5 €\"\n",
        "id,n,day\na,1.500,31.01.2026\n",
        "id\tn\na\t1.500\n",
    ] {
        assert!(read_changes("t.csv", file, "").unwrap_err().to_string().contains("--decimal-separator"), "{file:?}");
        assert!(read_records("t.csv", file, "--decimal-separator comma")[0].contains(r#""n":1500"#), "{file:?}");
    }
    assert!(read_records("t.csv", "id,n,name\na,1.500,\"Ruiz, Ana\"\n", "")[0].contains(r#""n":1.500"#));
}

#[test]
fn an_envelope_is_never_one_record() {
    let expected = [r#"t/a {"id":"a"}"#, r#"t/b {"id":"b"}"#];
    let insert_rows = |envelope: &str| envelope.replace("ROWS", r#"[{"id":"a"},{"id":"b"}]"#);
    for envelope in [
        r#"{"count":2,"next":null,"previous":null,"results":ROWS}"#,
        r#"{"@odata.context":"x","value":ROWS}"#,
        r#"{"trackedEntities":ROWS,"pager":{"page":1}}"#,
    ] {
        assert_eq!(read_records("t.json", insert_rows(envelope), ""), expected, "{envelope}");
    }
    for (envelope, path) in [
        (r#"{"took":-1.5e3,"data":{"items":ROWS,"n":2},"ok":true}"#, "data.items"),
        (r#"{"id":1,"records":ROWS}"#, "records"),
    ] {
        let message = read_changes("t.json", insert_rows(envelope), "--generate-ids").unwrap_err().to_string();
        assert!(message.contains(&format!("--rows-member {path:?}")), "{message}");
        assert_eq!(read_records("t.json", insert_rows(envelope), &format!("--rows-member {path}")), expected);
    }
    assert!(read_changes("t.json", r#"{"a":{"name":"Ana"},"b":{"name":"Omar"}}"#, "--generate-ids").is_err());
    assert_eq!(read_records("t.json", insert_rows(r#"{"id":"p","visits":ROWS}"#), "").len(), 1);

    let patient = r#"{"resourceType":"Patient","id":"p"}"#;
    let bundle =
        format!(r#"{{"resourceType":"Bundle","id":"b","type":"searchset","entry":[{{"resource":{patient}}}]}}"#);
    assert_eq!(read_records("t.json", bundle, ""), [format!("Patient/p {patient}")]);
}

#[test]
fn a_generated_id_survives_another_programs_encoding() {
    let read_id = |text| read_changes("t", text, "--generate-ids").unwrap().remove(0).key.id;
    assert_eq!(read_id("name,n\nAna Ríos,12\n"), read_id("name,n\nAna\u{a0}Ri\u{301}os,١٢\n"));
    assert_eq!(read_id(r#"{"name":"Ríos","n":1}"#), read_id(r#"{"n": 1, "name": "R\u00edos"}"#));
}

#[test]
fn reads_the_digits_of_any_script() {
    let records = read_records("t.csv", "id,a,b,c,d\n1,６１.５,١٢,२०२६-०१-३१,10²\n", "");
    assert_eq!(records, [r#"t/1 {"id":"1","a":61.5,"b":12,"c":"2026-01-31","d":"10²"}"#]);
}

#[track_caller]
fn assert_refused(file_name: &str, content: &str, arguments: &str, expected: &str) {
    let message = format!("{:#}", read_changes(file_name, content, arguments).expect_err(content));
    assert!(message.contains(expected), "expected {expected:?} in {message:?}");
}

#[test]
fn mixed_line_ends_and_unclosed_quotes_drop_no_row() {
    for file in ["id,a\r1,\"x\ny\"\r2,z\r3,z\r", "id,a\r1,x\r2,y\r3,z\n", "id,a\r1,x\r2,y\r3,z\r\n"] {
        assert_eq!(read_records("t.csv", file, "").len(), 3, "{file:?}");
    }
    assert_refused("t.csv", "id,a\r1,x\n2,y\n3,z\n", "", "line 1 has a carriage return");
    assert_refused("t.csv", "id,a,b\n1,\"x,5\n2,y,6\n3,\"z\",7\n", "", "line 2: a quotation mark");
    assert_refused("t.csv", "id,a,b\n1,\"x 2\"\",5\n2,\"y\",6\n", "", "line 2: a quotation mark");
}

#[test]
fn concatenated_tables_give_the_records_of_one() {
    let expected = read_records("t.csv", "id,n\n1,5\n2,6\n3,7\n", "");
    for start in ["\u{feff}id,n\n", "\u{feff}\"id\",\"n\"\n", "id,n\n#meta+id,#value\n", "Prices,\nid,n\n"] {
        assert_eq!(read_records("t.csv", format!("{start}1,5\n2,6\n{start}3,7\n"), ""), expected, "{start:?}");
    }
    assert_refused(
        "t.csv",
        "January,\nid,n\n1,5\n2,6\nFebruary,\nid,n\n3,7\n",
        "",
        "line 5 could be data or the title",
    );
}

#[test]
fn a_row_of_totals_is_bad_in_any_language() {
    for footer in ["Total général,11", "Total,11\nSource: stock count,", "Итого,11", "Subtotal,11\nzinc,3"] {
        assert_refused("t.csv", &format!("item,count\nors,5\nsoap,6\n{footer}\n"), "--id item", "line 4: ");
    }
    assert_eq!(read_records("t.csv", "item,count\nors,5\nsoap,6\nzinc,11\nTotal protein,4\n", "--id item").len(), 4);
}

#[test]
fn a_header_with_dates_is_not_taken_for_a_title() {
    let file = "Item,2026-01-31,2026-02-28\nAmoxicillin,out of stock,ordered\nGauze,40,35\nSaline,12,9\n";
    assert_refused("t.csv", file, "--generate-ids", "--header-line");
    assert_eq!(read_records("t.csv", file, "--generate-ids --header-line 1").len(), 3);
}

#[test]
fn an_export_that_a_spreadsheet_has_respelled_is_refused() {
    for row in ["7;FALSE", "7;61,5", "7;21.03.1990", "1,23457E+17;x", "7;1.23457E+17"] {
        assert_refused("t.csv", &format!("_collection;_id;a\nt;{row}\n"), "", "spreadsheet");
    }
    assert_refused("t.csv", "_collection,_id,a\r\nt,7,FALSE\r\n", "", "spreadsheet");
    assert_eq!(read_records("t.csv", "_collection,_id,a\r\nt,7,FALSE\r\n", "--text a"), [r#"t/7 {"a":"FALSE"}"#]);
}

#[test]
fn lines_that_resemble_envelopes_lose_no_member() {
    let first = r#"{"count":3,"items":[{"sku":"soap"}]}"#;
    for second in [r#"{"count":4,"items":[{"sku":"rice"}],"household":"h2"}"#, first] {
        assert_refused("t.ndjson", &format!("{first}\n{second}\n"), "--generate-ids", "--rows-member");
        assert_eq!(read_records("t.ndjson", format!("{first}\n{second}\n"), "--generate-ids --rows-member .").len(), 2);
    }
}

#[test]
fn only_a_fhir_resource_type_names_the_collection() {
    for name in ["family tent", "Tent", "_indexes"] {
        let line = format!(r#"{{"id":"1","resourceType":"{name}"}}"#);
        assert_eq!(read_records("t.ndjson", &line, ""), [format!("t/1 {line}")]);
        assert_refused("t.ndjson", &format!("{line}\n{{\"id\":2,\"resourceType\":\"Device\"}}"), "", "--collection");
    }
}

#[test]
fn a_backup_copy_has_no_format() {
    assert_eq!(Format::from_path("t.csv.bak".as_ref()), None);
    assert_eq!(Format::from_path("t.2026.CSV.gz".as_ref()), Some(Format::Csv));
}

#[test]
fn a_suffix_after_the_extension_changes_neither_the_format_nor_the_collection() {
    for file_name in ["t.ndjson.001", "t.2026.ndjson.aa", "t.NDJSON.txt"] {
        assert_eq!(Format::from_path(file_name.as_ref()), Some(Format::Ndjson), "{file_name}");
        assert_eq!(read_records(file_name, r#"{"id":"1"}"#, ""), [r#"t/1 {"id":"1"}"#]);
    }
    for file_name in ["csv", "t.csv.bak2", "t.csv.OLD.gz", "t.csv.gz.sha256", "t.csv.part", "t.csv~"] {
        assert_eq!(Format::from_path(file_name.as_ref()), None, "{file_name}");
    }
}

#[test]
fn a_byte_order_mark_is_data_except_at_the_start_of_a_row() {
    for line_end in ["\n", "\r\n", "\r"] {
        let file = ["_collection,_id,\u{feff}a,b", "t,\u{feff}7,\u{feff}x,\u{feff}", ""].join(line_end);
        let expected = "t/\u{feff}7 {\"\u{feff}a\":\"\u{feff}x\",\"b\":\"\u{feff}\"}";
        assert_eq!(read_records("t.csv", &file, ""), [expected], "{line_end:?}");
        assert_eq!(read_records("t.csv", format!("{file}\u{feff}{file}"), ""), [expected; 2], "{line_end:?}");
    }
}

#[test]
fn a_name_that_resembles_a_total_is_data() {
    assert_eq!(read_records("t.csv", "district,cases\nHumla,4\nJumla,9\nMugu,3\n", "--id district").len(), 3);
    let fuel = "supplier,receipt,litres\nShell,71,40\nTotal,72,50\nEngen,73,30\n";
    assert_eq!(read_records("t.csv", fuel, "--id receipt").len(), 3);
    for rows in ["Total,3.3\nc,4", "Total,9\nSource: census,", "Jumla,9"] {
        let file = format!("name,n\na,1.1\nb,2.2\n{rows}\n");
        assert_refused("t.csv", &file, "--id name", "line 4: ");
        assert_eq!(read_records("t.csv", &file, "--id name --no-totals").len(), file.lines().count() - 1);
    }
}

#[test]
fn concatenated_couchdb_batches_give_the_records_of_each() {
    let first = r#"{"new_edits":false,"docs":[{"_id":"1","id":"a"},{"_id":"_design/x"},{"_id":"3","_deleted":true}]}"#;
    let records = read_records("t.json", format!("{first}\n{}\n", r#"{"docs":[{"_id":"2"}]}"#), "");
    assert_eq!(records, [r#"t/1 {"_id":"1","id":"a"}"#, r#"t/2 {"_id":"2"}"#]);
}

#[test]
fn an_export_with_other_line_ends_keeps_three_decimals() {
    assert_eq!(read_records("t.csv", "_collection,_id,a\r\nt,7,3.125\r\n", ""), [r#"t/7 {"a":3.125}"#]);
    assert_refused("t.csv", "_collection,_id,a\r\nt,7,\"3,125\"\r\n", "", "spreadsheet");
    assert_refused("t.csv", "_collection;_id;a\r\nt;7;3.125\r\n", "", "spreadsheet");
}

#[test]
fn a_repeated_header_may_have_another_case_but_no_other_order() {
    let first = "id,allergy,dose\n1,latex,5\n";
    let expected = read_records("t.csv", format!("{first}2,nuts,6\n"), "");
    assert_eq!(read_records("t.csv", format!("{first}ID,Allergy,Dose\n2,nuts,6\n"), ""), expected);
    for header in ["id,dose,allergy", "Dose,ID,bed", "id,dose", "id,allergy,bed,dose"] {
        assert_refused("t.csv", &format!("{first}{header}\n2,6,nuts\n"), "", "line 3 looks like a header with other");
    }
}

#[test]
fn a_year_is_no_serial_date() {
    assert_refused("t.csv", "id,born\n1,30000\n2,1985\n", "--serial-dates born", "line 3: \"1985\" in column \"born\"");
    assert_refused("t.csv", "id,born\n1,30000.0\n2,1985.0\n", "--serial-dates born", "line 3: \"1985.0\" in column");
}

#[test]
fn a_spreadsheets_spelling_in_an_export_needs_the_text_column() {
    for row in ["7,FALSE", "1.23457E+17,x"] {
        assert_refused("t.csv", &format!("_collection,_id,a\nt,{row}\n"), "", "spreadsheet");
    }
    assert_eq!(read_records("t.csv", export_table("7", r#"{"a":"FALSE"}"#), ""), [r#"t/7 {"a":"FALSE"}"#]);
}

fn export_table(id: &str, value: &str) -> Vec<u8> {
    let record = create_record(id, value.as_bytes());
    let mut columns = Columns::default();
    columns.add_record(&record).unwrap();
    let mut writer = ::csv::Writer::from_writer(Vec::new());
    writer.write_record(columns.format_header()).unwrap();
    writer.write_record(columns.format_row("t", &record).unwrap()).unwrap();
    writer.into_inner().unwrap()
}

#[test]
fn a_later_header_with_few_of_the_first_names_is_refused() {
    for (first, later) in [("id,name,age,ward", "id,name,weight,village"), ("no,id,name,age", "id,name,age")] {
        assert_refused(
            "t.csv",
            &format!("{first}\n1,a,30,4\n2,b,41,5\n{later}\n3,c,70\n"),
            "",
            "line 4 looks like a header",
        );
    }
    assert_eq!(read_records("t.csv", "prénom,id,âge\nAna,1,30\nPRÉNOM,ID,ÂGE\nBo,2,41\n", "").len(), 2);
    assert_eq!(read_records("t.csv", "id,fever,cough\n1,fever,cough\n2,,cough\n", "").len(), 2);
    assert_eq!(read_records("t.csv", "type,name,label\ntext,name,Your name\ninteger,age,Age\n", "--id name").len(), 2);
}

#[test]
fn the_total_of_a_group_is_a_bad_row() {
    for label in ["North Total", "Ward 3 Total", "Total (2 items)", "Sum", "Nord Ergebnis"] {
        for suffix in ["", "South,Gauze,5\n"] {
            let file = format!("ward,item,count\nNorth,Gauze,30\nNorth,Tape,41\n{label},,71\n{suffix}");
            assert_refused("t.csv", &file, "--generate-ids", "line 4: ");
        }
    }
    assert_refused("t.csv", "id,count\na,30\nb,41\n(2 rows)\n", "", "line 4: ");
    assert_eq!(
        read_records("t.csv", "test,value\nAlbumin,30\nBilirubin total,4\nTotal protein,70\n", "--id test").len(),
        3
    );
}

#[test]
fn a_resaved_export_with_a_short_year_or_a_time_is_refused() {
    let format_file = |cell| format!("_collection,_id,a\r\nt,7,{cell}\r\n");
    for cell in ["1/31/26", "31.01.26", "31-Jan-26", "2/1/2026 10:05", "2/1/26 10:05:33 AM"] {
        assert_refused("t.csv", &format_file(cell), "", "spreadsheet");
    }
    for cell in ["2026-02-01 10:05:33", "2026-01-31", "1.2.3", "1/2/26 tablets"] {
        assert_eq!(read_records("t.csv", format_file(cell), ""), [format!(r#"t/7 {{"a":"{cell}"}}"#)]);
    }
}

#[test]
fn an_export_that_is_resaved_with_line_feeds_keeps_its_long_numbers() {
    for cells in ["1.23457E+17,", "-1.23456789012346E+017,", "1.2345678901234568e+17,", r#"1.23457E+11,"[""a""]""#] {
        assert_refused("t.csv", &format!("_collection,_id,a,_text\nt,7,{cells}\n"), "", "spreadsheet");
    }
    let value = r#"{"a":6.022E+23,"b":"1.23457E+17","c":1.5E-05}"#;
    assert_eq!(read_records("t.csv", export_table("1E+12", value), ""), [format!("t/1E+12 {value}")]);
}

#[test]
fn data_that_resembles_a_header_or_a_total_is_kept() {
    let countries = |header| format!("{header},name\nIN,India\nID,Indonesia\nIE,Ireland\n");
    assert_eq!(read_records("t.csv", countries("id"), "").len(), 3);
    assert_eq!(read_records("t.csv", countries("ID"), "").len(), 3);
    assert_eq!(read_records("t.csv", countries("ID"), "--header-line 1").len(), 3);
    let boxes = "Fever,Cough,Rash\n,Cough,\nFever,Cough,\n,Cough,Rash\n";
    assert_eq!(read_records("t.csv", boxes, "--generate-ids --header-line 1").len(), 3);
    assert_eq!(read_records("t.csv", "id,name,National ID,Passport\n2,Bo,National ID,Passport\n", "").len(), 1);
    assert_eq!(read_records("t.csv", "id,deaths,cases\nHumla,0,12\nJumla,0,45\nMugu,1,30\n", "").len(), 3);
    let prices = "test,year,price\nAlbumin,2026,30\nTotal protein,2026,45\nUrea,2026,12\n";
    assert_eq!(read_records("t.csv", prices, "--id test").len(), 3);
}

#[test]
fn a_later_header_that_shares_only_its_id_in_another_letter_case_is_refused() {
    for ids in [["1", "2"], ["KE", "UG"], ["ors", "zinc"]] {
        for header in ["ID,item,quantity", "id,sku,litres", "Id,sku,litres", "code,item,litres"] {
            let file = format!("id,name,age,ward\n{},a,30,4\n{},b,41,5\n{header}\n3,c,70\n", ids[0], ids[1]);
            assert_refused("t.csv", &file, "", "line 4 could be the header of another table");
            assert_eq!(read_records("t.csv", &file, "--header-line 1").len(), 4);
        }
    }
    for file in
        ["id,name\nid,litres\n3,70\n", "name,id\na,1\nsku,ID\nc,3\n", "id,2026-01-31\nors,1\nid,2026-02-28\nzinc,2\n"]
    {
        assert_refused("t.csv", file, "", "could be the header of another table");
    }
}

#[test]
fn an_id_that_spells_the_name_of_its_column_is_data() {
    for file in [
        "id,label,type\nid,Record number,text\nage,Age,integer\n",
        "id,language\nhu,Hungarian\nid,Indonesian\n",
        "ID,state,counties\nHI,Hawaii,5\nID,Idaho\n",
        "ID,state,counties\nID,Idaho,44\nIL,Illinois,102",
        "id,document\nPASSPORT,Passport\nID,Identity card\n",
    ] {
        assert_eq!(read_records("t.csv", file, "").len(), 2, "{file:?}");
    }
}

#[test]
fn a_row_of_unknown_words_that_interrupts_a_table_needs_the_header_line() {
    for file in [
        "id,age\n1,30\n2,41\nsku,litres\n3,70\n",
        "id,titre\n1,30\n2,41\ncontrol,negative\n3,70\n",
        "id,age,ward\nP1,30,a\nP2,41,b\nsku,colour\nx,red\n",
        "id,ward\na,north\nb,south\n\nsku,litres\nx,70\n",
        "id,ward\na,north\nb,south\n\nsku,colour\nx,red\n",
        "Id,Ward\nA,North\nB,South\n,\nSku,Colour\nX,Red\n",
        "id,age,weight\nP1,30,60\nP2,41,70\n\ndistrict,2024,2025\nnorth,70,80\n",
    ] {
        assert_refused("t.csv", file, "", "pass --header-line 1 if it is data");
        assert_eq!(read_records("t.csv", file, "--header-line 1").len(), 4);
    }
}

#[test]
fn an_empty_row_within_a_table_of_texts_is_skipped_if_the_rows_after_it_continue_the_table() {
    for file in [
        "id,ward\na,north\nb,south\n\nc,north\nd,east\n",
        "id,ward\na,north\nb,south\n\nc,east\nd,south\n",
        "id,language\nhu,Hungarian\nit,Italian\n\nfr,French\nde,German\n",
        "id,ward\n\na,north\n\nb,south\n\nc,east\n\nd,west\n",
        "id,ward\nx1,north\nk2,south\n\nb7,east\nd9,west\n",
    ] {
        assert_eq!(read_records("t.csv", file, "").len(), 4, "{file:?}");
    }
}

#[test]
fn a_word_among_numbers_is_data_if_its_row_continues_the_table() {
    for file in [
        "id,titre\nP8,30\nP9,41\nP10,negative\nP11,70\n",
        "id,ward,titre\na,north,30\nb,north,41\nc,north,negative\nd,south,70\n",
        "id,titre\na,30\nb,41\nc,unknown\nd,70\n",
        "id,titre\na,30\nb,41\nc,70\nd,negative\n",
        "id,ward\na,north\nb,south\nc,east\nd,7\n",
        "id,first,last\nP1,2020,2023\nP2,2021,2022\n\nP3,2024,2025\nP4,2019,2025\n",
    ] {
        assert_eq!(read_records("t.csv", file, "").len(), 4, "{file:?}");
    }
}

#[test]
fn an_export_that_is_resaved_with_line_feeds_creates_no_respelled_date() {
    for (text, respelled, edited) in [
        ("1926-01-31", "1/31/26|31.01.1926|31-Jan|9528", "1926-01-30|unknown"),
        ("2026-02-01 10:05:33", "2/1/2026 10:05|2026-02-01 10:05", "2026-02-01 11:00:00"),
        ("007", "7", "008|08|none"),
        ("1.10", "1.1", "1.11"),
    ] {
        for (id, member) in [(text, "x"), ("x", text)] {
            let export = String::from_utf8(export_table(id, &format!(r#"{{"=a":"{member}"}}"#))).unwrap();
            for cell in respelled.split('|') {
                assert_refused("t.csv", &export.replace(text, cell), "", "a spreadsheet may have changed");
                assert_eq!(read_records("t.csv", export.replace(text, cell), "--text *").len(), 1);
            }
            for cell in edited.split('|').chain([text]) {
                let expected = format!(r#"t/{id} {{"=a":"{member}"}}"#).replace(text, cell);
                assert_eq!(read_records("t.csv", export.replace(text, cell), ""), [expected]);
            }
        }
        for cell in respelled.split('|') {
            let value = format!(r#"{{"a":"{cell}","b":"{text}"}}"#);
            assert_eq!(read_records("t.csv", export_table(cell, &value), ""), [format!("t/{cell} {value}")]);
        }
    }
}

#[test]
fn a_spelling_of_a_spreadsheet_is_text_only_if_the_export_wrote_it() {
    let formatted_numbers =
        ["$1,234.50", "1.234,50 €", "12.5%", "1 234,50", "1,23,456.50", "12 KES", "USD 1,200.00", "12,50 zł"];
    for cell in ["555 123 456", "5% glucose", "1, 2, 3", "$", "2.5 mg", "P10", "USD", "KES12", "Wahr"] {
        let file = format!("_collection,_id,a\nt,7,\"{cell}\"\n");
        assert_eq!(read_records("t.csv", &file, ""), [format!(r#"t/7 {{"a":"{cell}"}}"#)]);
    }
    for cell in ["1,234.50", "1.234,50", "(3.50)", "1/31/26", "31 Jan 2026", "True", "WAHR", "FAUX"]
        .into_iter()
        .chain(formatted_numbers)
    {
        for header in ["_collection,_id,a\n", "_collection,_id,a\r\n"] {
            let file = format!("{header}t,7,\"{cell}\"\n");
            assert_refused("t.csv", &file, "", "pass --text \"a\"");
            assert_eq!(read_records("t.csv", &file, "--text a"), [format!(r#"t/7 {{"a":"{cell}"}}"#)]);
        }
        let value = format!(r#"{{"a":"{cell}"}}"#);
        assert_eq!(read_records("t.csv", export_table("7", &value), ""), [format!("t/7 {value}")]);
    }
    for (text, respelled) in [("1234.50", "\"1,234.50\""), ("31/01/2026", "1/31/26")] {
        let export = String::from_utf8(export_table("7", &format!(r#"{{"a":"{text}"}}"#))).unwrap();
        assert_refused("t.csv", &export.replace(text, respelled), "", "a spreadsheet may have changed");
    }
}

#[test]
fn a_later_header_that_is_spelled_like_the_first_is_refused() {
    assert_refused("t.csv", "patient_id,hiv\npatient_id,Malaria\nP17,positive\n", "--id patient_id", "another table");
    assert_refused("t.csv", "ID,country\nKE,Kenya\nUG,Uganda\nID,clinic\nC1,Ahero\n", "", "another table");
}

#[test]
fn an_export_keeps_a_record_whose_id_is_id() {
    assert_eq!(read_records("t.csv", "_collection,_id,label\nfields,age,a\nfields,id,b\n", "").len(), 2);
}

#[test]
fn rows_with_full_width_marks_keep_the_generated_ids_of_release_0_3() {
    let table = "item,received,weight\nrice,２０２６／０１／３１,12\nsalt,2026-02-01,１２．５\n";
    let ids = read_changes("ledger.csv", table, "--generate-ids").unwrap().into_iter().map(|change| change.key.id);
    assert_eq!(Vec::from_iter(ids), ["row-23ab906c9003-375a725bad7abfe1faf2", "row-23ab906c9003-e7a2bd38fe134e4c008b"]);
}

#[test]
fn an_export_with_moved_or_renamed_key_columns_is_not_read_as_a_plain_table() {
    for file in ["a,_collection,_id\n'=1,stock,7\n", "_COLLECTION,_ID,A\nstock,7,'=1\n"] {
        assert_refused("t.csv", file, "", "columns were moved or renamed");
        assert_eq!(read_records("t.csv", file, "--id _id").len(), 1);
    }
}
