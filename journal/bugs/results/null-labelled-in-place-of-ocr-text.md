# The word NULL was labelled in place of a scan's text

**Found by** a model that tested clients, with a database export that has two columns of text.

**Cause.** Of several columns a row used the first that was not blank, and only families knew `NULL`.

**Fix.** For the ID, the text and the path, such a cell gives way to any that is filled. Alone it is kept, since "None" can be a message.

**Test.** `TestOnlyTheTextIsLabelled`.
