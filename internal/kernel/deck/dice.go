package deck

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math/bits"

	"capline/internal/base/must"
	"capline/internal/proto/ident"
)

// dice are one stream of a job's chance.
type dice struct {
	stream byte
	prf    cipher.Block
	block  [aes.BlockSize]byte
}

func newDice(seed ident.Hash, stream byte) dice {
	return dice{stream: stream, prf: must.Get(aes.NewCipher(seed[:]))}
}

// random maps AES-256(seed, stream ‖ probe ‖ zeros ‖ draw) onto [0, n). The bias is under n/2^64.
func (d *dice) random(draw uint64, probe, n int) int {
	d.block = [aes.BlockSize]byte{d.stream}
	binary.LittleEndian.PutUint32(d.block[1:], uint32(probe))
	binary.BigEndian.PutUint64(d.block[8:], draw)
	d.prf.Encrypt(d.block[:], d.block[:])
	at, _ := bits.Mul64(binary.BigEndian.Uint64(d.block[:]), uint64(n))
	return int(at)
}
