use super::*;

const PHOTO: Option<u64> = Some(1);
const OTHER_BYTES: Option<u64> = Some(2);

#[track_caller]
fn assert_download(mut script: Script, uploaded: Option<u64>, downloaded: Option<u64>, is_correct: bool) {
    let (node, sent_us, key, name) = ("reader".into(), script.advance_time(), create_key("x"), "photo.jpg".into());
    script.record(Event::Download(Download { node, sent_us, key, name, uploaded, downloaded }));
    script.assert_violations(if is_correct { &[] } else { &[Check::DownloadedAttachment] });
}

#[test]
fn photo_is_missing_exactly_while_its_record_is_deleted() {
    for (ops, expected) in [(&[][..], PHOTO), (&[Put], PHOTO), (&[Put, Delete], None), (&[Put, Delete, Put], PHOTO)] {
        for preloaded_count in 0..=ops.len() {
            for downloaded in [PHOTO, OTHER_BYTES, None] {
                let (preloaded_ops, live_ops) = ops.split_at(preloaded_count);
                let mut preload = PreloadModel::new(0);
                preload.apply_lines(&Vec::from_iter(preloaded_ops.iter().map(|op| create_line(*op, "x", 1))));
                let mut script = Script::with_preload(preload);
                live_ops.iter().for_each(|op| _ = script.save_write("writer", *op, "x", 1));
                assert_download(script, PHOTO, downloaded, downloaded == expected);
            }
        }
    }
}

#[test]
fn download_may_precede_or_follow_a_concurrent_deletion() {
    for (downloaded, is_correct) in [(PHOTO, true), (None, true), (OTHER_BYTES, false)] {
        let mut script = Script::new();
        let deletion = script.accept_write("writer", Delete, "x", 0);
        script.commit_write(deletion);
        assert_download(script, PHOTO, downloaded, is_correct);
    }
}

#[test]
fn deleted_photo_must_not_return() {
    assert_download(Script::new(), None, None, true);
    assert_download(Script::new(), None, PHOTO, false);
}

#[test]
fn logged_photo_is_identified_by_its_record_name_and_size() {
    let item = LogItem::parse(
        br#"{"position":3,"device":"d","time_ms":1,"collection":"_attachments","id":"c\u0000hash/p","op":"put",
            "value":{"collection":"c","id":"x","name":"p","size":5,"upload_id":"u"},"outcome":"applied"}"#,
    );
    let (LogItem { key, value, .. }, expected) = (item.unwrap(), describe_attachment(&create_key("x"), "p", 5));
    assert_eq!((key, value), (Some(expected.0), Some(ValueDigest::compute(&expected.1))));
}
