"""An archive that is turned on while its file system is unmounted is written under the mount point.

After the mount, the feed stops with an error in hotsplit status, and restore refuses every time since the archive was turned off.
--control mounts the file system first. Needs root or user namespaces.
"""
import re
import subprocess
import time

from backup_support import get_feed_status, run_checked, wait_for_archive, wait_for_full_backup
from harness import Cluster, run_main, run_sql
from storage_support import enter_mount_namespace


def reproduce(binary: str, is_control: bool) -> str | None:
    with Cluster(binary) as cluster, cluster.connect() as connection:
        volume, mount_point = cluster.directory / "volume", cluster.directory / "archive"
        volume.mkdir()
        mount_point.mkdir()
        mount_command = ["mount", "--bind", volume, mount_point]
        subprocess.run(mount_command, check=True)
        try:
            for statement in ["CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)", "INSERT INTO shop.orders VALUES (1)"]:
                run_sql(connection, statement)
            run_checked(cluster, "settings", "--archive", str(mount_point))
            feed = wait_for_full_backup(cluster)
            run_checked(cluster, "settings", "--archive", "")
            if not is_control:
                subprocess.run(["umount", "--lazy", mount_point], check=True)
            run_checked(cluster, "settings", "--archive", str(mount_point))
            run_sql(connection, "INSERT INTO shop.orders VALUES (2)")
            time.sleep(3)
            if not is_control:
                subprocess.run(mount_command, check=True)
            run_sql(connection, "INSERT INTO shop.orders VALUES (3)")
            time.sleep(3)
            if not (error := get_feed_status(cluster)["collector_error"]):
                wait_for_full_backup(cluster, feed["uuid"])
                wait_for_archive(cluster)
            result = subprocess.run([cluster.binary, "restore", "--dry-run", mount_point], capture_output=True, text=True, timeout=60)
            if result.returncode != 0:
                return f"restore fails: {result.stderr.strip()}; collector: {error}"
            row_count = int(re.findall(r"(\d+) rows?", result.stdout)[-1])
            return None if row_count == 3 else f"the default restore has {row_count} of 3 rows; collector: {error}"
        finally:
            subprocess.run(["umount", "--lazy", mount_point], check=False)


enter_mount_namespace()
run_main(reproduce)
