package keys

// RecordSize is the length of the record that SealGroup makes of a plaintext, under any key.
func RecordSize(plaintext []byte) int { return len(appendPacked(nil, plaintext)) + recordOverhead }
