"""Divides the CPU time of Go profiles into classes. The kernel's time counts for the function that made the system call."""

import re
import subprocess
from collections import Counter
from pathlib import Path

# The first class with a match anywhere in a stack gets the sample.
CLASS_PATTERNS: dict[str, str] = {
    "sending": r"syscall\.(Raw)?Syscall.*(net\.\(\*|transport\.|poller\.|mysqlserver\.).*?(?i:write|send|flush)",
    "receiving": r"syscall\.(Raw)?Syscall.*(net\.\(\*|transport\.|poller\.|mysqlserver\.).*?(?i:read|recv|receive)",
    "disk calls": r"syscall\.(Raw)?Syscall.*(raftlog\.|pebble|os\.\(\*File\))",
    "wake-ups and polling": r"^\S*(futex|epoll|Epoll|usleep|osyield|nanosleep)|runtime\.(schedule|findRunnable|sysmon|mcall|wakep)\b|syscall\.(Raw)?Syscall",
    "garbage collection and allocation": r"runtime\.(gcBgMarkWorker|mallocgc|bgsweep|gcAssistAlloc|bgscavenge)",
    "flushes and compactions": r"pebble\S*\(\*DB\)\.(flush|compact)",
    "computing": r"",
}
SECONDS_PER_UNIT: dict[str, float] = {"ms": 1e-3, "s": 1}


def classify_profiles(paths: list[Path]) -> Counter[str]:
    """Returns the seconds of each class. Needs the Go toolchain."""
    text = subprocess.run(["go", "tool", "pprof", "-traces", *paths], stdout=subprocess.PIPE, text=True, check=True).stdout
    seconds = Counter[str]()
    for trace in re.split(r"-+\+-+\n", text)[1:]:
        if match := re.search(r"^ *([\d.]+)(ms|s) +(.*)", trace, re.DOTALL | re.MULTILINE):
            stack = " ".join(match[3].split())
            seconds[next(name for name, pattern in CLASS_PATTERNS.items() if re.search(pattern, stack))] += float(match[1]) * SECONDS_PER_UNIT[match[2]]
    return seconds
