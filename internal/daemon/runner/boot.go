package runner

// BootID names the kernel's present boot. It is empty if that cannot be read.
func BootID() string { return bootID() }
