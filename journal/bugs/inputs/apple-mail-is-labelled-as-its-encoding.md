# Apple's mail was labelled as its encoding

A model that tested clients found this before any release had it. The function got the headers and base64 of an `.emlx` file, whose attachment had no row.

**Cause.** Such a file begins with its length, and a mail had to begin with a field.

**Fix.** The mail is taken from between that line and the list of flags. One that is shorter than it says is `cut short`. An attachment that Apple Mail has moved out of a `.partial.emlx` is `unreadable`, and not empty.

The test is `TestWhatIsAddedToAMailWithoutMIMEIsToldFromItsBody`.
