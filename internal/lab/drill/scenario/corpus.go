package scenario

import "strings"

// corpusSpread is how many places a document can start at. The text stays in the processor's caches.
const corpusSpread = 1 << 20

var vocabulary = strings.Fields(`the of and to in for on with as by at from that this please we you our will have
	meeting call draft review attached team project report update question week monday friday number office customer
	contract agreement proposal schedule attorney counsel lawsuit settlement confidential secret internal patent
	invoice payment revenue budget birthday family vacation doctor unsubscribe newsletter discount webinar`)

// A Corpus makes documents. Each is a window on one long seeded text, so that making one copies nothing.
type Corpus struct {
	cast *Cast
	text []byte
}

// Corpus returns the source of the cast's documents.
func (c *Cast) Corpus() *Corpus {
	longest := 0
	for _, class := range c.Jobs {
		longest = max(longest, int(class.DocBytes.High)+1)
	}
	dice := c.dice(streamCorpus, 0)
	var text []byte
	for len(text) < corpusSpread+longest {
		text = append(append(text, vocabulary[dice.Uint64()%uint64(len(vocabulary))]...), ' ')
	}
	return &Corpus{c, text}
}

// AppendDocs appends one group's documents to dst. The caller must not change them.
func (c *Corpus) AppendDocs(dst [][]byte, job *Job, group uint32) [][]byte {
	class, dice := &c.cast.Jobs[job.Class], job.text.Stream(uint64(group))
	for range class.DocsPerGroup.Count(dice.Float()) {
		start := int(dice.Uint64() % corpusSpread)
		end := start + class.DocBytes.Count(dice.Float())
		dst = append(dst, c.text[start:end:end])
	}
	return dst
}
