package function

import "capline/internal/proto/spec"

// longestLine is what a job allows a document, or zero if its lines share their room.
func longestLine(program Program) uint32 {
	module, _ := program.(moduleProgram)
	if len(module.Fields()) == 0 {
		return min(module.spec.ResultBytes, spec.MaxLabelBytes)
	}
	return module.spec.ResultBytes
}

// MostDocuments is the size of the largest group that should be sent. A result stores equal lines once, so a group past
// RoomFor often fits. But lines that may be longer than any label seldom repeat. Those that vary are mostly far shorter than declared.
func MostDocuments(program Program) int {
	if module, _ := program.(moduleProgram); module.spec.Varies || longestLine(program) <= spec.MaxLabelBytes {
		return spec.MaxGroupDocs
	}
	return RoomFor(program)
}

// RoomFor returns how many documents a group can have before its declared records may not fit in a result. It is at least one.
func RoomFor(program Program) int {
	module, _ := program.(moduleProgram)
	s := module.spec
	s.ResultBytes = longestLine(program)
	if s.ResultBytes == 0 {
		return spec.MaxGroupDocs
	}
	return s.RoomForRecords()
}
