package scenario

import (
	"slices"
	"strings"
)

// How many places a document can start at. Plain text stays in the processor's caches, and
// mail is long enough that the documents of one group seldom overlap, which would flatter compression.
const plainSpread, mailSpread = 1 << 20, 32 << 20

var vocabulary = strings.Fields(`the of and to in for on with as by at from that this please we you our will have
	meeting call draft review attached team project report update question week monday friday number office customer
	contract agreement proposal schedule attorney counsel lawsuit settlement confidential secret internal patent
	invoice payment revenue budget birthday family vacation doctor unsubscribe newsletter discount webinar`)

// A Corpus makes documents. Each is a window on one long seeded text, so that making one copies nothing.
type Corpus struct {
	cast        *Cast
	plain, mail []byte
}

// Corpus returns the source of the cast's documents.
func (c *Cast) Corpus() *Corpus {
	longest := 0
	for _, class := range c.Jobs {
		longest = max(longest, int(class.DocBytes.High)+1)
	}
	corpus, dice := &Corpus{cast: c}, c.dice(streamCorpus, 0)
	for len(corpus.plain) < plainSpread+longest {
		corpus.plain = append(append(corpus.plain, vocabulary[dice.Uint64()%uint64(len(vocabulary))]...), ' ')
	}
	if slices.ContainsFunc(c.Jobs, func(class JobClass) bool { return class.Text == Mail }) {
		corpus.mail = mailText(c.dice(streamCorpus, 1), mailSpread+longest)
	}
	return corpus
}

// AppendDocs appends one group's documents to dst. The caller must not change them.
func (c *Corpus) AppendDocs(dst [][]byte, job *Job, group uint32) [][]byte {
	text, spread := c.plain, uint64(plainSpread)
	if c.cast.Jobs[job.Class].Text == Mail {
		text, spread = c.mail, mailSpread
	}
	for length, pick := range job.Pace.Contents.Documents(group) {
		dst = append(dst, text[pick%spread:][:length:length])
	}
	return dst
}
