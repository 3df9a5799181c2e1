# wide-scans
