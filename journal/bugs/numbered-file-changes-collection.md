# `log.csv.001` is imported again after an upgrade

Found by a model that read the code, and reproduced on real processes.

- **Symptom.** The rows became new records of `log`, beside those in `log.csv`.
- **Cause.** 0.2.0 and 0.3.0 kept the format's extension in the collection's name. The generated ids, which were suspected, had not changed.
- **Fix.** The former name applies if the site has that collection.
- **Test.** `a_numbered_file_stays_in_the_collection_of_an_earlier_release`.
