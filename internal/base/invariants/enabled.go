//go:build hotsplit_invariants

package invariants

// Enabled reports whether the binary was built with the tag "hotsplit_invariants".
const Enabled = true
