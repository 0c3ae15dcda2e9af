# A damaged `SEQUENCE` hid a loss

Found by an independent test, by a model.
On a sole server with a flipped bit in `journal/SEQUENCE` and a zeroed end of the journal, 100 of 200 acknowledged files were gone without an error.

## Cause

A corrupt, short or absent file counted as 0, so any missing end passed for a torn write.

## Fix

Opening a journal or a store leaves an intact and synced file. Without replicas, a file that is not intact at the next start is damage. Earlier releases did not sync it, so the rule applies only to a
directory that has `identity`; deleting that file accepts the risk.

## Tests

`damaged_sequence_file_hides_loss`, `DataDirectoryTest.RefusesAnOnlyCopyWithADamagedSequenceFile`.

## Cost

With tolerance 0, damage to that file alone needs the operator.
