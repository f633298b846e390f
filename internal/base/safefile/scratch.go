package safefile

import "os"

// Scratch returns a private file in dir, or in the system's temporary folder, that lasts until discard is called.
// It loses its name at once where the system allows, so that not even a crash leaves it behind.
func Scratch(dir string) (file *os.File, discard func(), err error) {
	if file, err = os.CreateTemp(dir, "capline-scratch-"); err != nil {
		return nil, nil, err
	}
	named := os.Remove(file.Name()) != nil
	return file, func() {
		if _ = file.Close(); named {
			_ = os.Remove(file.Name())
		}
	}, nil
}
