# A confirmed page marked a state that it had not shown

Found by the model of answers, in 3 of about 50,000 seeds. A `put` undid another device's deletion and was `applied`.

**Cause.** A newer answer had overtaken the page, so the device fetched the record to keep its cache current (rule W5). The app
got the page as the server had sent it, but the read marks came from the fetched state. The app thus counted as having seen
a later deletion, or a later edit.

**Fix.** The marks come from the records of the answer itself.

**Test.** `a_confirmed_page_marks_the_version_that_it_shows_and_not_one_that_it_has_fetched`.
