// Reads the overview and the history; monitoring.proto describes their fields.

const requestTimeoutMilliseconds = 5000;
const maxSampleCount = 360;
// As in package loadhistory.
const highlightShare = 0.12;

export function isHighlighted(value) {
  return value.share >= highlightShare || value.partitionCount > 1;
}

export function isRunning(store) {
  return store.state === "up" || store.state === "draining";
}

export function getEventTime(event) {
  return event.unixNanoseconds / 1e6;
}

// Protobuf's JSON has 64-bit integers as strings, and bytes in base64.
function decodeField(name, value) {
  if (name === "hashes") {
    return [...atob(value)].map((byte) => byte.charCodeAt(0).toString(16).padStart(2, "0")).join("");
  }
  return /(Time|Nanoseconds|Bytes)$/.test(name) ? Number(value) : value;
}

export async function fetchMessage(path) {
  // location.origin has no credentials, which fetch refuses in a URL.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(requestTimeoutMilliseconds) }).catch(() => {
    throw new Error(`The node at ${location.host}, which serves this page, does not answer.`);
  });
  if (!response.ok) throw new Error((await response.text()).trim());
  return JSON.parse(await response.text(), decodeField);
}

// The samples of one period. A live period fetches only those that are new.
export class History {
  samples = [];

  constructor(duration) {
    this.duration = duration;
    this.step = duration / maxSampleCount < 1000 ? 0 : Math.ceil(duration / maxSampleCount / 1000) * 1000;
  }

  async fetchSamples(endTime) {
    const startTime = endTime - this.duration;
    const lastTime = this.samples.at(-1)?.startTime;
    // The last sample is fetched again, because it may have been merged with newer ones.
    const fetchTime = lastTime > startTime && lastTime < endTime ? lastTime : startTime;
    const { samples } = await fetchMessage(`history?start=${fetchTime}&end=${endTime}&step=${this.step}`);
    const retained = this.samples.filter((sample) => sample.endTime > startTime && sample.endTime <= fetchTime);
    this.samples = [...retained, ...samples];
  }
}

// Adds the groups that were dropped since the samples.
export function mapGroupNames(samples, groupNames) {
  const groups = samples.flatMap((sample) => sample.groups).filter(({ name }) => name);
  return { ...Object.fromEntries(groups.map(({ groupId, name }) => [groupId, `${name} (dropped)`])), ...groupNames };
}

// Returns the busiest group of the samples, among those with a hot value in values if there are any.
// currentID stays unless another has twice its requests.
export function selectBusiestGroup(samples, values, allIDs, currentID) {
  const hotIDs = allIDs.filter((id) => values.some((value) => value.groupId === id && value.share >= highlightShare));
  const groupIDs = hotIDs.length > 0 ? hotIDs : allIDs;
  const counts = new Map(groupIDs.map((id) => [id, 0]));
  for (const { groups, startTime, endTime } of samples) {
    for (const { groupId, requestsPerSecond } of groups) {
      counts.set(groupId, counts.get(groupId) + requestsPerSecond * (endTime - startTime));
    }
  }
  const [busiestID] = groupIDs.toSorted((a, b) => counts.get(b) - counts.get(a));
  return counts.get(busiestID) <= 2 * counts.get(currentID) ? currentID : busiestID;
}

// Returns each value of a group as it was at its highest share, but with its widest spread, hottest first.
export function listPeakValues(samples, groupID) {
  const values = samples.flatMap((sample) => sample.values).filter((value) => value.groupId === groupID);
  const byHashes = Map.groupBy(values.sort((a, b) => b.share - a.share), (value) => value.hashes);
  return [...byHashes.values()].map((states) => {
    const { partitionCount, storeCount } = states.toSorted((a, b) => b.partitionCount - a.partitionCount)[0];
    return { ...states[0], partitionCount, storeCount };
  });
}
