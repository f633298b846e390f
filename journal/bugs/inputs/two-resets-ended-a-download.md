# Two resets of a link ended a bucket's download

**Found by** a model that tested a matter at full size, over a link of 16 Mbit/s. The store answered at once each time, and the command still exited with 5.

**Cause.** Patience counted from a range's first failure, and so also the time for which its repeat was arriving. A repeat also started its range again.

**Fix.** A repeat asks only for the rest, and one that gets further than any before it starts the patience again.
An answer that did not state its length starts over, since only its end shows whether the store has unpacked the object. It still counts as progress if it gets further.

**Test.** `TestADownloadThatBreaksOffGoesOnForAsLongAsItGetsFurther` has a store whose every answer breaks off after a tenth, and no patience at all. A store that gets no further is still given up.
