# Another `--encoding` gave unchanged files a second budget

**Found by** a model that tested the customer's commands. Latin-1 mail was sent with no flag. A later batch needed `--encoding windows-1252`, and `--only-new` sent all 200 files again.

**Cause.** A document is known by the text that it was read as, and the flag changes that.

**Fix.** A job's list names its encoding. An input under another is also compared as that one would have read it, and as its bytes were saved. Lists of earlier releases name none, so they are compared with the saved bytes and with Windows-1252.

**Cost.** `submit` reads its input once more for each other encoding that the customer has used.

**Test.** `TestFilesAreKnownUnderAnotherEncoding`.
