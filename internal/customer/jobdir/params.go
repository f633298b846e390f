package jobdir

import (
	"context"
	"crypto/sha256"

	"capline/internal/customer/sent"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// HashOfParams is their SHA-256, or zero for none. It would confirm a guess at them, so it is only for the customer's own rows.
func HashOfParams(params []byte) ident.Hash {
	if len(params) == 0 {
		return ident.Hash{}
	}
	return sha256.Sum256(params)
}

// CheckParams refuses parameters that quote a document at length. Every owner who gets a task reads them, so that passage would
// be outside the cap. It checks all rows that were scanned, even those that are kept at home, or else the documents to be sent.
func CheckParams(ctx context.Context, params []byte, in Input, documents sent.Source) error {
	if in.Scanned != nil {
		documents = sent.SourceOf(in.Scanned.Sent)
	}
	passage, err := sent.PassagesOf(params).FindIn(ctx, documents)
	if passage != "" {
		return errQuotes(passage)
	}
	return err
}

// CheckParams is for a rerun, which has only the upload's sample to go by.
func (j *Job) CheckParams(params []byte) error {
	if len(params) == 0 {
		return nil
	}
	passages := sent.PassagesOf(params)
	sample, err := j.sample()
	for _, docs := range sample {
		for _, doc := range docs {
			if passage := passages.Find(doc); passage != "" {
				return errQuotes(passage)
			}
		}
	}
	return err
}

func errQuotes(passage string) error {
	return api.Errorf(api.Invalid, "the parameters quote %d or more letters of a document, from %.40q on. Every owner who gets a task reads them, outside the cap: "+
		"shorten the quotation, or make up an example", sent.PassageBytes, passage)
}
