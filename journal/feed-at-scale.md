# The change feed at 60,000 partitions

On 300 stores the feed lagged by 122 and 154 s. A store waited 63 ms for its confirmations, and the collector read every other partition singly, 128 at a time.
