package agent

// Homesick makes a machine try its first placer again after about a second.
func Homesick(config Config) Config {
	config.haste = 4
	return config
}
