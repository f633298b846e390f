# Python's `task=` was ignored with a converted file

A model that read the code gave the lead.

**How it showed.** `model="tone.model", task="embed"` ran the classifier.

**Cause.** `task=` was only passed to the converter.

**Fix.** It is compared with the task in the file's header, and refused if it differs.

**Test.** `test_a_model_is_converted_once_for_what_it_was_saved_for` in `python/tests/test_jobs.py`.

**Cost.** None.
