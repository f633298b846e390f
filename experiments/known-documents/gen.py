"""Writes 3 million documents of about 400 bytes as JSON Lines. The argument is the seed."""

import random
import sys

dice = random.Random(int(sys.argv[1]))
words = [a + b + c for a in "bcdfghklmnprst" for b in ("a", "e", "i", "o", "u", "ea") for c in ("n", "rt", "ll", "ck", "mp")]
phrases = [" ".join(dice.choices(words, k=3)) for _ in range(1_000_000)]
for row in range(3_000_000):
    text = " ".join(dice.choices(phrases, k=27))
    sys.stdout.write(f'{{"id":"DOC{row:07d}","text":"{text}"}}\n')
