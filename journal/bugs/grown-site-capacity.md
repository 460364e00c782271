# A grown site stored half of what a new one does

Case `grown_site_capacity`, found by a model tester.

- **Symptom.** A site that grew from 7 to 30 devices took about 150 attachments, and a new one of the same devices 310.
- **Cause.** Merges reuse the stripes of attachments, so those kept k = 1. A low k gets extra fragments, which made 19 full copies.
- **Fix.** If the site would now choose at least twice the k, a stripe of 64 KiB or more gets those extra fragments only from idle storage. It keeps enough that the stable devices, and the others, each survive two losses: at k = 1, 8 copies of records and 6 of an attachment.
- **Recurrence.** With content placed directly, the grown site held 294 and the new one 439. Six copies instead of 8 gave 318. The limit of 3k fragments applied at k = 7 only below an expansion of 3.5, and the grown site was full before that. While storage is scarce, an attachment now has no more than the stable devices and the others need. One run then gave 381 and 424.
- **Test.** `a_grown_site_does_not_fill_its_new_devices_with_copies_of_old_stripes`, and `an_attachment_of_a_smaller_site_has_extra_copies_only_in_idle_storage`.
- **Rejected.** Coding such stripes again would free more, but needs a job that replaces a stripe under the same hash.
- **Cost.** On a well-filled site these stripes have fewer holders, so a rebuild with few devices online waits for them more often.
