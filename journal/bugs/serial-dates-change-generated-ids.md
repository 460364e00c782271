# `--serial-dates` changes generated ids

Case `serial_dates_change_generated_ids`. Found by a model tester of the operator's tools.

- **Symptom.** A later edition that needed the option doubled every earlier row.
- **Cause.** The id is a hash of the converted cells.
- **Fix.** A row keeps the id of its unconverted cells if the site has that.
- **Test.** `a_row_keeps_its_id_once_its_serial_date_is_converted`.
