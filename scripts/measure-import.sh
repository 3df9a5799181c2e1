#!/usr/bin/env bash
# Loads generated orders with three indexes into a new local cluster, and prints the elapsed time, the CPU time of
# the clients and of the nodes until the stores have finished compacting, and the largest client's memory.
set -euo pipefail

if (($# < 3)) || [[ $1 != import && $1 != load-data ]]; then
  echo "usage: [SQL_PORT=4000] [STORES=3] [KEY=seller_id,order_id] [INPUT=DIRECTORY] $0 import|load-data ROWS BINARY [FLAG...]" >&2
  echo "With KEY=order_id all three indexes are global, and otherwise one. INPUT keeps the generated files." >&2
  exit 2
fi
mode=$1 row_count=$2 binary=$3
shift 3
sql_port=${SQL_PORT:-4000} key=${KEY:-seller_id,order_id} file_count=$(nproc)
directory=$(mktemp -d)
input=${INPUT:-$directory/input}
launcher_id=
trap '[[ -z $launcher_id ]] || { kill "$launcher_id" && wait "$launcher_id"; } || true; rm -rf "$directory"' EXIT

definition="CREATE TABLE \`orders\` (
  seller_id BIGINT NOT NULL, order_id BIGINT NOT NULL, buyer_id BIGINT NOT NULL, status TINYINT NOT NULL,
  total DECIMAL(12,2) NOT NULL, created_at DATETIME(3) NOT NULL, payment_ref VARCHAR(32), address VARCHAR(200),
  PRIMARY KEY ($key), KEY by_status (seller_id, status), KEY by_time (seller_id, created_at), KEY by_buyer (buyer_id)
) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4;"

# Writes one file in key order. The sizes of the sellers follow a Pareto distribution.
generate_file() {
  awk -v file="$1" -v count=$((row_count / file_count)) -v mode="$mode" 'BEGIN {
    srand(file + 1)
    format = "%d\t%d\t%d\t%d\t%.2f\t2026-%02d-%02d %02d:%02d:%06.3f\t%08x%08x%08x\t%d %s Street, Apartment %d, %s, postal code %05d\n"
    if (mode == "import") {
      format = "(%d,%d,%d,%d,%.2f,\"2026-%02d-%02d %02d:%02d:%06.3f\",\"%08x%08x%08x\",\"%d %s Street, Apartment %d, %s, postal code %05d\")"
      print "/*!40101 SET NAMES binary*/;"
    }
    split("Harbour Station Orchard Cathedral Market Riverside Mill Garden", names)
    for (row = 0; row < count; row++) {
      if (remaining-- <= 0) { seller++; remaining = 20 / (rand() + 0.0001) }
      if (mode == "import") printf (row == 0 ? "" : row % 5000 ? ",\n" : ";\n") (row % 5000 ? "" : "INSERT INTO `orders` VALUES\n")
      printf format, file * 1e6 + seller, file * count + row, rand() * 1e7, rand() * 5, rand() * 900, 1 + rand() * 12, 1 + rand() * 28,
        rand() * 24, rand() * 60, rand() * 59, rand() * 2^31, rand() * 2^31, rand() * 2^31, rand() * 900, names[1 + int(rand() * 8)],
        rand() * 90, names[1 + int(rand() * 8)], rand() * 1e5
    }
    if (mode == "import") print ";"
  }' >"$input/shop.orders.$(printf %05d "$1").sql"
}

if [[ ! -f $input/metadata ]]; then
  mkdir -p "$input"
  for ((file = 0; file < file_count; file++)); do generate_file "$file" & done
  wait
  echo 'CREATE DATABASE `shop`;' >"$input/shop-schema-create.sql"
  echo "$definition" >"$input/shop.orders-schema.sql"
  echo "Finished dump at: $(date)" >"$input/metadata"
  (cd "$input" && wc -c ./* >sizes)
fi

"$binary" cluster start --dir "$directory/cluster" --controllers 1 --stores "${STORES:-3}" \
  --sql-port "$sql_port" --base-port $((sql_port + 10)) >"$directory/log" 2>&1 &
launcher_id=$!
until [[ -f $directory/cluster/cluster.json ]]; do
  kill -0 "$launcher_id" || { cat "$directory/log" >&2; exit 1; }
  sleep 0.1
done

# Prints the CPU time of all nodes in hundredths of a second.
get_node_ticks() {
  jq -r '.nodes[] | "/proc/\(.pid)/stat"' "$directory/cluster/cluster.json" | xargs awk '{ ticks += $14 + $15 } END { print ticks }'
}

client=(mariadb --no-defaults --local-infile -N -h 127.0.0.1 -P "$sql_port" -u root)
timer=(/usr/bin/time -o "$directory/time" -f '%e %U %S %M')
start_ticks=$(get_node_ticks)
if [[ $mode == import ]]; then
  "${timer[@]}" "$binary" import --dir "$directory/cluster" --from "$input" "$@"
else
  "${client[@]}" -e "CREATE DATABASE shop; USE shop; $definition"
  printf '%s\n' "$input"/shop.orders.*.sql |
    "${timer[@]}" xargs -P "$file_count" -I {} "${client[@]}" shop -e "SET hotsplit_load_batch_rows = 1000; LOAD DATA LOCAL INFILE '{}' INTO TABLE orders"
fi
ticks=$(get_node_ticks)
while previous_ticks=$ticks && sleep 1 && ticks=$(get_node_ticks) && ((ticks - previous_ticks > 20)); do :; done
loaded_count=$("${client[@]}" -e 'SELECT COUNT(*) FROM shop.orders')
((loaded_count == row_count / file_count * file_count)) || { echo "the table has $loaded_count rows" >&2; exit 1; }
awk -v ticks=$((ticks - start_ticks)) -v rows="$loaded_count" -v bytes="$(du -sb "$input" | cut -f 1)" '{
  printf "%.1f s, %d GB/h, %d rows/s; %.1f CPU s: clients %.1f, nodes %.1f; %d MiB\n",
    $1, bytes * 3.6e-6 / $1, rows / $1, $2 + $3 + ticks / 100, $2 + $3, ticks / 100, $4 / 1024 }' "$directory/time"
