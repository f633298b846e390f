# A zeroed key to the lists refused every submit

Found by a model that tested the ledgers. Submits exited with 6, and blamed another login.

**Cause.** Any 32 bytes were the key, and the ledgers' samples compared only sizes.

**Fix.** A key that is cut, zero, or not the directory's is written again, from a copy or from the directory. After a restore another key may be right, and is believed. Samples now read blobs of up to 64 KiB whole, in the same number of requests.

**Test.** `TestABlobThatIsZeroedIsSoonWrittenAgain`, and `TestLargeResultsThatAreLostLateAreNamedUntilTheyAreBack` for a key whose copies have gone.
