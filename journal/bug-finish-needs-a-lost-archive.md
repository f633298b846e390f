# `finish` needs an archive that the store has lost

- **Found by** a model that tested restores, as a lead.
- **Shows:** `finish` fails as `results` does. `TestAJobWhoseArchiveAnOldStoreLacksCanBeFinished` is expected to fail.
- **Cause:** It reads the job's results to learn which groups lack rows.
- **Open, and not tried.** By reading, to take the error for "no results" is not enough. A saved local row always stands, so it would hide an accepted one once the archive is put back. Such rows need a mark that makes them give way.
