# A family over the memory limit was labelled member by member

**Found by** a model that tested workers. All 30 attachments of a privileged email came back as `produce`, with exit code 0.

**Cause.** When a group's call failed, its documents were run one by one, and the result kept no trace of that.

**Fix.** Such a result starts with `markApart`, in the new formats 3 and 4. A faulty result needs no mark, so stored ones are recognised too. Workers do not know families, so the customer's side clears the mark of a document that no other in its group shares a family with, by the folder's `origin`. The rest have the state `apart`, which any sound row replaces. Where no families are known, as of a Go program's groups, each group counts as one unless `JobOptions.NoFamilies` is set.

**Test.** `TestAGroupThatIsRunApartSaysSoInsideItsResultAlone` and `TestEverySoundRowIsThatOfItsWholeFamilyHoweverItIsMadeOrRead`, which takes more seeds with `-row-stories`.

**Cost.** Workers must upgrade. The ledgers cannot see the mark, so `--wait` reads all rows of a job that has families and a module without `each`, and `status` says nothing of it. An earlier release's job keeps its format, and a result of its in which no member failed cannot be told from a sound one.

`--large-families split` still gives sound rows: it tells Capline to take those documents as having no family.
