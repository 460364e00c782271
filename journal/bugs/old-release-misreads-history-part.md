# Earlier releases misread the first write of a part

Case `old_release_misplaces_first_write_of_part`. Found by a model tester. The first check for [gaps](history-gap-keeps-deleted-record.md) caused it.

- **Symptom.** 0.3.0 imported the first line of `export --after` as a plain record, with exit code 0.
- **Cause.** The line had a new member, and an export's line is recognized by having only known ones.
- **Fix.** What precedes a part is in lines of their own, with the outcome `refused`. The programs of 0.1.0, 0.2.0 and 0.3.0 were seen to skip them.
- **Test.** `a_part_of_a_history_has_only_the_members_that_release_0_3_knows`.
- **Wrong guess.** That such a line breaks other readers. They must already skip writes without effect.
- **Cost.** A part has at least one line that is no write of the site.
