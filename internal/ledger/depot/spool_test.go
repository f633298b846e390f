package depot

import "testing"

func TestASpoolsOwnUploadsAreNoFailureOfItsDisk(t *testing.T) {
	const length = 100
	s, free := newSpool(t.TempDir()), int64(4*length)
	s.free = func(string) (int64, error) { return free, nil }
	var rooms []*room
	for range 2 {
		r, err := s.open(1, length, func() {})
		if r == nil || !r.grow(length/2) || !r.grow(length) || !r.grow(length) {
			t.Fatalf("with %d bytes free, an upload is refused: %v", free, err)
		}
		rooms, free = append(rooms, r), free-length
	}
	if err := s.try(length); err != nil {
		t.Error(err)
	}
	for _, r := range rooms {
		free += length
		r.release()
	}
	if free--; s.try(length) == nil {
		t.Error("uploads that have ended still count as room")
	}
}

func TestAnUploadWaitsIfTheDiskHasFilledAroundTheSpool(t *testing.T) {
	s, free := newSpool(t.TempDir()), int64(4000)
	s.free = func(string) (int64, error) { return free, nil }
	if r, err := s.open(1, 1000, func() {}); r == nil || !r.grow(1000) {
		t.Fatal(err)
	}
	free = 150
	if r, err := s.open(2, 100, func() {}); r != nil || err != nil {
		t.Errorf("it gets %v and %v", r, err)
	}
}
