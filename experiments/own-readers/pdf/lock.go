package pdf

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/md5"
	"crypto/rc4"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"hash"
	"slices"

	"capline/internal/customer/intake/extract"
)

// Many a PDF that opens with no password is encrypted all the same, under the empty one. ISO 32000-2, 7.6.4, derives its key.

// A lock has the file's key.
type lock struct {
	key []byte
	// method is V2 for RC4, AESV2 or AESV3.
	method name
}

const emptyPassword = "\x28\xbf\x4e\x5e\x4e\x75\x8a\x41\x64\x00\x4e\x56\xff\xfa\x01\x08\x2e\x2e\x00\xb6\xd0\x68\x3e\x80\x2f\x0c\xa9\xfe\x64\x53\x69\x7a"

// unlock gives up on a file that needs a password.
func (f *file) unlock() {
	clear(f.objects)
	terms := as[dict](f, f.trailer["Encrypt"])
	if terms == nil {
		return
	}
	l, version, keyBytes := &lock{method: "V2"}, f.int(terms["V"]), min(max(f.int(terms["Length"])/8, 5), md5.Size)
	if version >= 4 {
		l.method, keyBytes = as[name](f, as[dict](f, as[dict](f, terms["CF"])[as[name](f, terms["StmF"])])["CFM"]), md5.Size
	}
	switch revision := f.int(terms["R"]); {
	case as[name](f, terms["Filter"]) != "Standard":
	case revision >= 5:
		l.key = modernKey(as[[]byte](f, terms["U"]), as[[]byte](f, terms["UE"]), revision)
	case version < 2:
		l.key = f.classicKey(terms, revision, 5)
	default:
		l.key = f.classicKey(terms, revision, keyBytes)
	}
	if l.key == nil {
		extract.GiveUp(extract.Encrypted)
	} else if l.method != "" && l.method != "None" {
		f.lock = l
	}
	clear(f.objects)
}

// classicKey is nil if the password is not empty.
func (f *file) classicKey(terms dict, revision, keyBytes int) []byte {
	var id []byte
	if ids := f.list(f.trailer["ID"]); len(ids) > 0 {
		id = as[[]byte](f, ids[0])
	}
	seed := slices.Concat([]byte(emptyPassword), as[[]byte](f, terms["O"])[:32], binary.LittleEndian.AppendUint32(nil, uint32(f.int(terms["P"]))), id)
	if revision >= 4 && f.resolve(terms["EncryptMetadata"]) == false {
		seed = append(seed, 0xff, 0xff, 0xff, 0xff)
	}
	sum, proof, rounds := md5.Sum(seed), []byte(emptyPassword), 1
	if revision >= 3 {
		for range 50 {
			sum = md5.Sum(sum[:keyBytes])
		}
		proof, rounds = new(md5.Sum(append(proof, id...)))[:], 20
	}
	for round := range rounds {
		key := slices.Clone(sum[:keyBytes])
		for i := range key {
			key[i] ^= byte(round)
		}
		proof = underRC4(key, proof)
	}
	if !bytes.HasPrefix(as[[]byte](f, terms["U"]), proof) {
		return nil
	}
	return sum[:keyBytes]
}

// modernKey is nil if the password is not empty.
func modernKey(user, sealedKey []byte, revision int) []byte {
	if !bytes.Equal(stretch(user[32:40], revision), user[:32]) {
		return nil
	}
	key := make([]byte, 32)
	cipher.NewCBCDecrypter(aesOf(stretch(user[40:48], revision)), make([]byte, aes.BlockSize)).CryptBlocks(key, sealedKey[:32])
	return key
}

// stretch is the standard's algorithm 2.B, for an empty password.
func stretch(salt []byte, revision int) []byte {
	sum := new(sha256.Sum256(salt))[:]
	for round, last := 0, 0; revision >= 6 && (round < 64 || last > round-32); round++ {
		mixed := bytes.Repeat(sum, 64)
		cipher.NewCBCEncrypter(aesOf(sum[:16]), sum[16:32]).CryptBlocks(mixed, mixed)
		choice := 0
		for _, b := range mixed[:16] {
			choice += int(b)
		}
		h := [...]func() hash.Hash{sha256.New, sha512.New384, sha512.New}[choice%3]()
		h.Write(mixed)
		sum, last = h.Sum(nil), int(mixed[len(mixed)-1])
	}
	return sum[:32]
}

func (l *lock) keyOf(number, generation int) []byte {
	if l.method == "AESV3" {
		return l.key
	}
	seed := append(slices.Clip(l.key), byte(number), byte(number>>8), byte(number>>16), byte(generation), byte(generation>>8))
	if l.method == "AESV2" {
		seed = append(seed, "sAlT"...)
	}
	return new(md5.Sum(seed))[:min(len(l.key)+5, md5.Size)]
}

func (l *lock) decrypt(key, data []byte) []byte {
	if l.method == "V2" {
		return underRC4(key, data)
	} else if len(data) < 2*aes.BlockSize {
		return nil
	}
	plain := make([]byte, len(data)/aes.BlockSize*aes.BlockSize-aes.BlockSize)
	cipher.NewCBCDecrypter(aesOf(key), data[:aes.BlockSize]).CryptBlocks(plain, data[aes.BlockSize:][:len(plain)])
	return plain[:len(plain)-min(int(plain[len(plain)-1]), aes.BlockSize)]
}

func underRC4(key, data []byte) []byte {
	c, err := rc4.NewCipher(key)
	extract.Check(err)
	out := make([]byte, len(data))
	c.XORKeyStream(out, data)
	return out
}

func aesOf(key []byte) cipher.Block {
	block, err := aes.NewCipher(key)
	extract.Check(err)
	return block
}
