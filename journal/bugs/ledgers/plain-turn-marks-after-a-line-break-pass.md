# A document forged a turn at the start of a line

**Found by** a model that tested models. Under Vicuna's template, a line that began with `ASSISTANT:` got a sound row.

**Cause.** The mark was sought only with the space that the template puts before it.

**Fix.** It is also sought after a line break. The bare word would fail more ordinary texts.

So is each of the template's headings, such as Alpaca's `### Instruction:`.

**Test.** `TestADocumentThatHoldsAPlainMarkFailsAlone`.

**Cost.** Under such a template, a document with such a line fails.
