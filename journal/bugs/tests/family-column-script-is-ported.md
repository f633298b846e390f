# The script for a believed family column is ported

*This still holds.*

The control of `family-column-is-believed` lists all messages and then all attachments. Intake now asks whenever a numbering starts again, so that control was refused.
The port, in `scripts/bugs/connectors`, passes `--joined-families shared` in both cases, and uses the repository's own module without `each`. Its verdict is unchanged, and the faulty file is still refused for its columns.
