package supply

import (
	"bytes"
	"io"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A trickle delivers a byte every half second.
type trickle struct{ io.Reader }

func (t trickle) Read(p []byte) (int, error) {
	time.Sleep(time.Second / 2)
	return t.Reader.Read(p[:1])
}

func expectReceived(t *testing.T, d *receiver, body io.Reader, want []byte) {
	data, release, err := d.receive(t.Context(), body, int64(len(want)))
	if err != nil || !bytes.Equal(data, want) {
		t.Errorf("received %q, %v", data, err)
		return
	}
	release()
}

func expectEmpty(t *testing.T, d *receiver, scratch string) {
	if left, _ := os.ReadDir(scratch); len(left) > 0 || d.spooled.used.Load() != 0 || !d.memory.TryAcquire(uploadBytes) {
		t.Errorf("the files %v, %d spooled bytes or some memory are left", left, d.spooled.used.Load())
	}
}

func TestSlowUploadsArriveWholeAndKeepNoOtherWaiting(t *testing.T) {
	scratch := t.TempDir()
	t.Setenv("TMPDIR", scratch)
	synctest.Test(t, func(t *testing.T) {
		d := newReceiver()
		var slow sync.WaitGroup
		for i := range 3 * usualUploads {
			want := bytes.Repeat([]byte{byte(i), 1, 2}, 100)
			slow.Go(func() { expectReceived(t, d, trickle{bytes.NewReader(want)}, want) })
		}
		slow.Go(func() {
			if _, _, err := d.receive(t.Context(), trickle{strings.NewReader("cut short")}, 100); err == nil {
				t.Error("part of an upload passed for the whole")
			}
		})
		synctest.Wait()
		start := time.Now()
		if expectReceived(t, d, strings.NewReader("quick"), []byte("quick")); time.Since(start) > 3*slowAfter {
			t.Errorf("a quick upload waited %v", time.Since(start))
		}
		slow.Wait()
		expectEmpty(t, d, scratch)
	})
}

func TestASlowUploadArrivesWithNoRoomForAFile(t *testing.T) {
	scratch := t.TempDir()
	t.Setenv("TMPDIR", scratch+"/missing")
	synctest.Test(t, func(t *testing.T) {
		d := newReceiver()
		expectReceived(t, d, trickle{strings.NewReader("slowly")}, []byte("slowly"))
		expectEmpty(t, d, scratch)
	})
}

func TestHundredsOfSmallUploadsAreHeldAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, small := newReceiver(), make([]byte, 64<<10)
		defer expectEmpty(t, d, t.TempDir())
		for held := range 500 {
			_, release, err := d.receive(t.Context(), bytes.NewReader(small), int64(len(small)))
			if err != nil {
				t.Fatalf("with %d held: %v", held, err)
			}
			defer release()
		}
	})
}
