# Joined exports that each number their families from 1 had them merged

**Found by** the model that mended [families of a later export](families-split-in-a-later-export.md). Family 1 of each export was read as one family, with exit 0.

**Cause.** A family's name was taken to mean the same under every header, since a family may span the volumes of one export.

**Fix.** Such a family is one volume's last and the next one's first. So an export is refused if it starts with the family that an earlier one started with and then left, unless that is a parent's ID. `--family-column` says that the names do mean the same.

**Not chosen.** Giving each export its own families would split those that span volumes. Refusing every name that recurs would refuse an export that was shuffled and cut into parts.

**Test.** `TestJoinedExportsThatNumberTheirFamiliesAfreshAreRefused`.

**Cost.** One export's mails joined with its attachments, or parts that were dealt a row in turn, can need `--family-column`.

**Left,** as the known issue `joined-exports-merge-families`. An export of one family is the same bytes as a volume, and exports that start with different families as shuffled parts. Without a second header, as in JSON Lines, nothing shows where an export starts. Under `--family-column` the names are believed.
