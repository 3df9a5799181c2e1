package deterministic

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
)

var binaryPath = flag.String("save-binary", "", "absolute `path` at which to keep the child's test binary, for a debugger or a profiler")

// patch replaces the only occurrence of before in a source file.
type patch struct{ file, before, after string }

var patches = []patch{
	// Random numbers: hash keys, map iteration, math/rand, select and timer ties.
	{"runtime/rand.go", "\tglobalRand.state.Init(*seed)", "\tglobalRand.state.Init([32]byte{})"},
	{"runtime/rand.go", "func rand() uint64 {", "func rand() uint64 {\n\tif getg().bubble != nil {\n\t\treturn nextSimulationRandom()\n\t}"},
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "randn(uint32(norder + 1))"},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(nextSimulationRandom())"},

	// Scheduling: no preemption, and no order that depends on real time or on
	// goroutines outside the bubble.
	{"runtime/proc.go", `const haveSysmon = GOARCH != "wasm"`, "const haveSysmon = false"},
	{"runtime/proc.go", "if pp.schedtick%61 == 0 && !sched.runq.empty() {", "if false {"},
	{"runtime/proc.go", "if !haveSysmon && next {", "if next && (gp.bubble == nil || nextSimulationRandom()%2 == 0) {"},
	{"runtime/sema.go", "func internal_sync_nanotime() int64 {\n\treturn nanotime()", "func internal_sync_nanotime() int64 {\n\treturn 1"},

	// A select starts the timers of its channels, which decides their ties, in creation order instead of address order.
	{"runtime/chan.go", "\tlock mutex\n}", "\tlock mutex\n\tserial uintptr\n}\n\nvar channelCount uintptr"},
	{"runtime/chan.go", "\tc.dataqsiz = uint(size)", "\tchannelCount++\n\tc.dataqsiz, c.serial = uint(size), channelCount"},
	{"runtime/select.go", "return uintptr(unsafe.Pointer(c))", "return c.serial"},

	// The order of a map with more than one group of pointer keys depends on their addresses. It reaches the rest of
	// the run once the loop's body draws a random number, as every lock acquisition does.
	{"internal/runtime/maps/table.go", "\tit.dirOffset = rand()", "\tit.dirOffset = rand()\n\tif typ.Key.Kind() == abi.Pointer {\n\t\tit.dirOffset = randomState\n\t}"},
	{"internal/runtime/maps/table.go", "\tif it.m.writing != 0 {", "\tif it.dirIdx >= 0 && it.typ.Key.Kind() == abi.Pointer && it.dirOffset != randomState {\n" +
		"\t\tfatal(\"a loop over a map with more than 8 pointer keys is not deterministic\")\n\t}\n\tif it.m.writing != 0 {"},

	// Time advances while a goroutine waits for a mutex whose holder sleeps.
	{"runtime/runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{", "var isIdleInSynctest = [len(waitReasonStrings)]bool{\n" +
		"\twaitReasonSyncMutexLock: true,\n\twaitReasonSyncRWMutexLock: true,\n\twaitReasonSyncRWMutexRLock: true,"},

	// A goroutine belongs to its parent's process and runs a hook before it locks.
	{"runtime/runtime2.go", "\tbubble  *synctestBubble", "\tbubble  *synctestBubble\n\tsimulatedProcess any"},
	{"runtime/proc.go", "\t\tnewg.bubble = callergp.bubble", "\t\tnewg.bubble = callergp.bubble\n\t\tnewg.simulatedProcess = callergp.simulatedProcess"},
	{"sync/mutex.go", "func (m *Mutex) Lock() {", "// BeforeLock runs before every lock acquisition.\nvar BeforeLock = func() {}\n\nfunc (m *Mutex) Lock() {\n\tBeforeLock()"},
	{"sync/rwmutex.go", "func (rw *RWMutex) RLock() {", "func (rw *RWMutex) RLock() {\n\tBeforeLock()"},
	{"sync/pool.go", "allPoolsMu.Lock()", "allPoolsMu.mu.Lock()"},

	// An unrecovered panic can end only its own process.
	{"runtime/panic.go", "\tpreprintpanics(&p)\n\n\tfatalpanic(&p)", "\tBeforeCrash(e)\n\tpreprintpanics(&p)\n\n\tfatalpanic(&p)"},

	// A context cancels its children in creation order instead of address order.
	{"context/context.go", "children map[canceler]struct{} ", "childCount int\n\tchildren map[canceler]int "},
	{"context/context.go", "make(map[canceler]struct{})", "make(map[canceler]int)"},
	{"context/context.go", "p.children[child] = struct{}{}", "p.childCount++\n\t\t\tp.children[child] = p.childCount"},
	{"context/context.go", "for child := range c.children {", "for _, child := range sortChildren(c.children) {"},
}

// machinePatches hide the machine from package osutil. The limit sizes maps, which draw random numbers,
// and the CPU time paces the background work of a store without Config.GetCPUTime.
var machinePatches = []patch{
	{"osutil.go", "_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)", "limit.Cur = 20000"},
	{"osutil.go", "_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)", ""},
}

// additions are appended to standard library files.
var additions = map[string]string{
	"runtime/rand.go": `
//go:linkname SimulationRandomState
var SimulationRandomState uint64

var BeforeCrash = func(any) {}

// nextSimulationRandom is SplitMix64.
//
//go:nosplit
func nextSimulationRandom() uint64 {
	SimulationRandomState += 0x9e3779b97f4a7c15
	x := SimulationRandomState
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func GetSimulatedProcess() *any { return &getg().simulatedProcess }
`,
	"internal/runtime/maps/table.go": `
//go:linkname randomState runtime.SimulationRandomState
var randomState uint64
`,
	"context/context.go": `
func sortChildren(children map[canceler]int) []canceler {
	var sorted []canceler
	for child := range children {
		sorted = append(sorted, child)
		for i := len(sorted) - 1; i > 0 && children[sorted[i]] < children[sorted[i-1]]; i-- {
			sorted[i], sorted[i-1] = sorted[i-1], sorted[i]
		}
	}
	return sorted
}
`,
}

// bindingSource is added to this package to reach the patched runtime.
const bindingSource = `package deterministic

import (
	"runtime"
	"sync"
)

func init() {
	patchedRuntime = &runtimeHooks{
		randomState: &runtime.SimulationRandomState,
		beforeLock:  &sync.BeforeLock,
		beforeCrash: &runtime.BeforeCrash,
		getProcess:  runtime.GetSimulatedProcess,
	}
}
`

// buildTestBinary compiles the tests of the package in the working directory
// against the patched standard library. Its temporary files stay in directory.
func buildTestBinary(directory string) (string, error) {
	output, err := exec.Command("go", "list", "-f", "{{.Dir}}", "runtime", "github.com/hotsplit/hotsplit/internal/tool/simulation/deterministic").Output()
	if err != nil {
		return "", fmt.Errorf("locate the Go sources: %w", err)
	}
	runtimeDirectory, packageDirectory, _ := strings.Cut(strings.TrimSpace(string(output)), "\n")
	// The go command refuses overlays inside the module cache, which is where it
	// keeps a downloaded toolchain. The link gives the sources another path.
	root := filepath.Join(directory, "goroot")
	if err := os.Symlink(filepath.Join(runtimeDirectory, "..", ".."), root); err != nil {
		return "", err
	}
	sources := map[string]string{filepath.Join(packageDirectory, "binding.go"): bindingSource}
	if err := patchSources(sources, filepath.Join(root, "src"), patches); err != nil {
		return "", err
	}
	if err := patchSources(sources, filepath.Join(packageDirectory, "..", "..", "..", "base", "osutil"), machinePatches); err != nil {
		return "", err
	}
	overlayPath, err := writeOverlay(directory, sources)
	if err != nil {
		return "", err
	}
	binary := cmp.Or(*binaryPath, filepath.Join(directory, "simulation.test"))
	build := exec.Command(filepath.Join(root, "bin", "go"), "test", "-c", "-vet=off", "-tags=hotsplit_invariants", "-trimpath", "-overlay", overlayPath, "-o", binary, ".")
	build.Env = append(os.Environ(), "GOROOT="+root, "GOTOOLCHAIN=local", "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build with the deterministic runtime: %w\n%s", err, output)
	}
	return binary, nil
}

// patchSources adds the new content of each changed file to sources, by its path.
func patchSources(sources map[string]string, sourceRoot string, patches []patch) error {
	for _, p := range patches {
		path := filepath.Join(sourceRoot, p.file)
		if sources[path] == "" {
			content, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			sources[path] = string(content) + additions[p.file]
		}
		if count := strings.Count(sources[path], p.before); count != 1 {
			return fmt.Errorf("%s has %d occurrences of %q, expected 1; update the patch for %s", p.file, count, p.before, runtime.Version())
		}
		sources[path] = strings.Replace(sources[path], p.before, p.after, 1)
	}
	return nil
}

func writeOverlay(directory string, sources map[string]string) (string, error) {
	replacements := map[string]string{}
	for path, content := range sources {
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", len(replacements)))
		if err := os.WriteFile(replacements[path], []byte(content), 0o600); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, encoded, 0o600)
}
