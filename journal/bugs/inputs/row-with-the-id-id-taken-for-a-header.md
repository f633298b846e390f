# A row whose ID is "ID" was taken for a header

**Found by** a model that read the rules for joined exports, and shown by another. A list of states was refused at Idaho, and no flag got past. With a column that said `text`, the row vanished with exit 0.
So did `A2,id,text,ok` if it lacked its last cell, or if most of its cells were names.

**Cause.** A row that could be a header was one unless something showed it to be a document.

**Fix.** A header needs evidence too: names where the ID and the text were, or an ID under its ID's heading in the row below. With evidence for both or for neither, the row is refused, and `--irregular-rows` takes it as a document.
Among IDs that are words, "ID" beside prose is one. A row that is read again is not judged again, since its neighbours are not read with it.

**Left.** The row `ID,content` under the header `id,text` is the same bytes as a joined export, and is read as that. So is `ann,id,text` under `id,lang,text` if a row follows. Refusing those would refuse joined exports with words for IDs, so they are the known issue `row-of-names-taken-for-a-header`.

**Test.** "ID among words", "ID of the type text" and the cases after each, in `TestARowThatContradictsTheHeaderIsRefusedByLine`.

**Cost.** Of 1,200 random sound files, most of them joined, 3 are newly refused. A first try refused 52, nearly all with words for IDs.
