package api

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding"
	"encoding/json"
	"slices"

	"capline/internal/base/codec"
	"capline/internal/base/must"
)

const replyContext = "capline reply"

// The kinds of reply. The last two go only to a Call that is Paged.
const (
	replyValue byte = iota
	replyError
	// replyPacked is JSON, a line break, and the lists of a packedReply.
	replyPacked
	// replyLong is a longReply, which stands for one of the others.
	replyLong
)

// A ReplyKey seals and opens the replies to one call. Only the caller and the ledger can derive it.
type ReplyKey struct {
	aead  cipher.AEAD
	paged bool
}

// A replayed call is answered again under the same key, so the nonce must be random.
func newReplyKey(export func(string, int) ([]byte, error), call Call) ReplyKey {
	return ReplyKey{must.Get(cipher.NewGCMWithRandomNonce(must.Get(aes.NewCipher(must.Get(export(replyContext, 32)))))), call.Paged}
}

// Seal seals a reply, or the error if there is one. An error that is not an Error travels as Unavailable.
// Replies are JSON, except bulky ones that have a binary form. One that passes MaxReply becomes the error TooLarge.
func (k ReplyKey) Seal(reply any, failure error) []byte { return k.SealPaged(reply, failure, nil) }

// SealPaged is Seal for a ledger that serves ReplyPages. It gives a long reply to keep, and seals only its name.
func (k ReplyKey) SealPaged(reply any, failure error, keep Keeper) []byte {
	var kind byte
	var plaintext []byte
	if failure == nil {
		kind, plaintext, failure = k.encode(reply)
	}
	// A binary reply is a page already, whose request or format bounds it.
	_, isBinary := reply.(encoding.BinaryMarshaler)
	switch {
	case failure != nil:
	case len(plaintext) > longestWhole && k.paged && keep != nil && !isBinary:
		long := nameLongReply(kind, plaintext)
		failure = keep(long.Name, plaintext)
		kind, plaintext = replyLong, must.Get(json.Marshal(long))
	case 1+len(plaintext)+k.aead.Overhead() > MaxReply:
		failure = Errorf(TooLarge, "the reply has %d bytes, and the limit is %d: use a program of the cluster's version, which fetches it in pages", len(plaintext), MaxReply)
	}
	if failure != nil {
		refusal := Error{Code: CodeOf(failure), Message: failure.Error()}
		if refusal.Code == "" {
			refusal.Code = Unavailable
		}
		kind, plaintext = replyError, must.Get(json.Marshal(refusal))
	}
	return k.aead.Seal([]byte{kind}, nil, plaintext, []byte{kind})
}

func (k ReplyKey) encode(reply any) (kind byte, plaintext []byte, err error) {
	if bulky, ok := reply.(encoding.BinaryMarshaler); ok {
		plaintext, err = bulky.MarshalBinary()
		return replyValue, plaintext, err
	}
	if packed, ok := reply.(packedReply); ok && k.paged {
		rest, lists := packed.pack(nil)
		plaintext, err = json.Marshal(rest)
		return replyPacked, slices.Concat(plaintext, []byte{'\n'}, lists), err
	}
	plaintext, err = json.Marshal(reply)
	return replyValue, plaintext, err
}

// Open decodes a reply into a pointer, or returns the Error that the ledger sent.
func (k ReplyKey) Open(sealed []byte, reply any) error {
	if len(sealed) == 0 {
		return ErrEnvelope
	}
	plaintext, err := k.aead.Open(nil, nil, sealed[1:], sealed[:1])
	if err != nil {
		return ErrEnvelope
	}
	return decodeReply(sealed[0], plaintext, reply)
}

func decodeReply(kind byte, plaintext []byte, reply any) error {
	switch kind {
	case replyError:
		return decodeError(plaintext, new(Error))
	case replyLong:
		return decodeError(plaintext, new(longReply))
	case replyPacked:
		text, lists, _ := bytes.Cut(plaintext, []byte{'\n'})
		packed, ok := reply.(unpackedReply)
		if !ok {
			return Errorf(Invalid, "the reply has lists that a %T cannot take", reply)
		} else if err := json.Unmarshal(text, reply); err != nil {
			return err
		}
		r := codec.NewReader(lists)
		packed.unpack(&r)
		return r.Done()
	}
	if bulky, ok := reply.(encoding.BinaryUnmarshaler); ok {
		return bulky.UnmarshalBinary(plaintext)
	}
	return json.Unmarshal(plaintext, reply)
}

func decodeError(plaintext []byte, sent error) error {
	if err := json.Unmarshal(plaintext, sent); err != nil {
		return err
	}
	return sent
}
