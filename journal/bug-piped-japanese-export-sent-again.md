# A piped Japanese export gets a second budget

**Found by** a model that tried to break the fixes for encodings. A Shift-JIS export was piped in, grew, and was piped in again under the advised `windows-1252`. All 200 old rows were sent again, and one owner read 105 under a cap of 50%. `7781b03` does the same.

**Cause.** A garbled row counts as known only beside a sure one, or if its lost bytes can be read again, and a pipe cannot be. It was seen once each for JSON Lines, and for a DAT file with the quote FE.

**Open.** No fix has been tried. One could keep a pipe's unconverted bytes, or take garbled rows for known where those cannot be had. Its script is the test.
