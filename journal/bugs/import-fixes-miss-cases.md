# A resumed import omitted a photo, and two spellings overwrote dates

A model tester found these by trying to break 850fee6 and f16683d.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An export with the history after it was resumed without the photo of a record that a device had edited | The photo needed all rows of its record, also those of the uncommitted part | Its first rows suffice | `a_committed_first_row_counts_until_a_device_deletes_the_record` |
| `31-Jan`, or a time without seconds, replaced the site's value | Neither counted as a spreadsheet's spelling | Both do | `tells_a_respelled_value_from_an_edited_one` |

An id that has lost its zeros needed [another fix](resaved-export-creates-respelled-record.md).
