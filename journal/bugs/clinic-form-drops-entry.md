# The clinic example shows as saved what it never sent

Case `clinic_form_drops_entry`. Found by a model tester in a browser.

- **Symptom.** With a slow device, a second card looked saved and was never sent.
- **Cause.** The form ignored a submission while another was in flight, and the end of the first cleared and closed the form whatever it then held.
- **Fix.** Other input is refused with a message, and the form is cleared only if it still holds the saved submission.
- **Test.** `a_card_that_is_submitted_while_another_is_being_saved_is_refused_and_keeps_its_text`.
