# small-partition-backups
