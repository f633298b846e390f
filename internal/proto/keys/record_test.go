package keys

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"capline/internal/proto/ident"
)

func noise(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestAnyPlaintextComesBackAndStaysWithinItsBound(t *testing.T) {
	job := JobSecret{1}.Keys()
	for _, length := range []int{0, 1, 119, 120, 1000, 70_000, 3 << 20, maxPlaintext} {
		for _, plaintext := range [][]byte{noise(length), bytes.Repeat([]byte{unpacked}, length)} {
			record := job.SealGroup([]byte("before"), 3, 2048, plaintext)[len("before"):]
			opened, seen, err := job.Group(3).Open([]byte("kept"), record)
			if err != nil || string(opened[:4]) != "kept" || !bytes.Equal(opened[4:], plaintext) || !job.Genuine(3, seen) || seen.Documents() != 2048 {
				t.Fatalf("%d bytes do not come back: %v", length, err)
			}
			if len(record) > RecordBound(length) {
				t.Errorf("%d bytes make a record of %d, over the bound of %d", length, len(record), RecordBound(length))
			}
		}
	}
}

func TestTextShrinksAndLengthsComeInSteps(t *testing.T) {
	job, lengths := JobSecret{1}.Keys(), map[int]bool{}
	if record := job.SealGroup(nil, 0, 1, bytes.Repeat([]byte("privileged and confidential "), 1000)); len(record) > 300 {
		t.Errorf("28 KB of one phrase take %d bytes", len(record))
	}
	if attachment := base64.StdEncoding.AppendEncode(nil, noise(90_000)); len(job.SealGroup(nil, 0, 1, attachment)) > 100_000 {
		t.Errorf("%d bytes of base64 do not shrink", len(attachment))
	}
	for length := 4096; length < 8192; length++ {
		lengths[len(job.SealGroup(nil, 0, 1, noise(length-packedHeader+1)))] = true
	}
	if len(lengths) != 8 {
		t.Errorf("one doubling has %d lengths", len(lengths))
	}
}

// A group's first reader holds its key, and so can seal anything for the next.
func TestAForgedRecordCannotExpandPastWhatItDeclares(t *testing.T) {
	key, bomb := JobSecret{1}.Keys().Group(0), encoder().EncodeAll(make([]byte, 60<<20), nil)
	for _, declared := range []uint32{100, maxPlaintext + 1, 1<<32 - 1} {
		packed := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{zstandard}, declared), uint32(len(bomb)))
		record := append(key.aead().Seal(nil, nil, append(packed, bomb...), nil), make([]byte, inputMACSize)...)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _, err := key.Open(nil, record)
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, ErrDamaged) || used > 8<<20 {
			t.Errorf("declaring %d bytes gives %v, after %d MiB", declared, err, used>>20)
		}
	}
}

func TestAnInputEchoWithAnotherCountIsNotGenuine(t *testing.T) {
	job := JobSecret{1}.Keys()
	_, seen, _ := job.Group(3).Open(nil, job.SealGroup(nil, 3, 5, []byte("text")))
	seen[digestSize+1]++
	if seen.Documents() != 6 || job.Genuine(3, seen) || job.GenuineUncounted(3, seen) {
		t.Errorf("a count of %d passes", seen.Documents())
	}
}

func TestARecordOfFormatZeroOpens(t *testing.T) {
	job, plaintext := JobSecret{1}.Keys(), []byte("\x01\x04text")
	record := job.Group(3).aead().Seal(nil, nil, plaintext, nil)
	digest := echoOf(record)
	tag := job.input.derive(4, 3, digest[:16])
	opened, seen, err := job.Group(3).Open(nil, append(record, tag[:16]...))
	if err != nil || !bytes.Equal(opened, plaintext) || !job.GenuineUncounted(3, seen) || job.Genuine(3, seen) {
		t.Errorf("it opens as %q, %v", opened, err)
	}
}

func TestARerunSharesGroupKeysAndNoResultKey(t *testing.T) {
	input, again := JobSecret{1}, JobSecret{2}
	first, rerun := input.Keys(), again.RerunKeys(input)
	_, seen, err := rerun.Group(3).Open(nil, first.SealGroup(nil, 3, 1, []byte("text")))
	if err != nil || !rerun.Genuine(3, seen) || !slices.Equal(first.Shuffle(50), rerun.Shuffle(50)) {
		t.Fatalf("the rerun cannot use the input: %v", err)
	}
	for _, task := range []ident.Task{ident.GroupTask(3), ident.CombineTask(3)} {
		if first.Result(task) == rerun.Result(task) {
			t.Errorf("%v has one key in both runs", task)
		}
	}
	if rerun.Result(ident.GroupTask(3)) != first.Group(3).Result(again.ID(), input.ID()) {
		t.Error("a machine and the customer derive different keys")
	}
}

func TestTheShuffleIsUniformAndNeverChanges(t *testing.T) {
	if have, want := (JobSecret{1}).Keys().Shuffle(10), []uint32{1, 2, 9, 0, 3, 5, 6, 4, 8, 7}; !slices.Equal(have, want) {
		t.Errorf("have %#v, want %v", have, want)
	}
	const trials, orders = 24_000, 24
	counts := map[[4]uint32]int{}
	for i := range trials {
		counts[[4]uint32(JobSecret{byte(i), byte(i >> 8)}.Keys().Shuffle(4))]++
	}
	for order, count := range counts {
		if len(counts) != orders || count < 850 || count > 1150 {
			t.Errorf("%v, one of %d orders, came %d times in %d", order, len(counts), count, trials)
		}
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add(appendPacked(nil, bytes.Repeat([]byte("text "), 100)))
	f.Add(appendPacked(nil, []byte("text")))
	f.Fuzz(func(t *testing.T, packed []byte) {
		if len(packed) == 0 {
			return
		}
		if plaintext, _ := unpack(bytes.Clone(packed), 0, func(int) bool { return true }); len(plaintext) > max(maxPlaintext, len(packed)) {
			t.Errorf("%d bytes came of %d", len(plaintext), len(packed))
		}
	})
}
