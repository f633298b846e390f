# A flipped bit in the list of placers spread to all ledgers

Found by a model that tested the ledgers. One raised digit made every later `placers revoke` fail.

**Cause.** The file had no checksum, and the highest version wins.

**Fix.** Each small file of a data folder begins with a SHA-256 of the rest, and one that fails it counts as missing. An earlier release's file is believed once, and written again with a checksum at the start. The checksum has no key, since another cluster's note must be read in order to refuse its folder.

**Test.** `TestNoDamagedFileOfADataFolderIsBelieved` flips a bit in every byte of each file, and cuts each at every length.

**Cost.** The note's format is 3, and that of the three other files 2. Damage that an earlier release has spread already is not undone.
