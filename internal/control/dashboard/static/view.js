// The selected table group and period. They are kept in the URL's fragment, so a view can be
// reloaded and shared. groupID is 0 for the automatic choice, and endTime is 0 for the present.

const defaultDuration = 300_000;

export function readView() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const readNumber = (name) => (/^\d{1,12}$/.test(parameters.get(name)) ? Number(parameters.get(name)) : 0);
  const seconds = readNumber("seconds");
  const isOffered = [...document.getElementById("duration").options].some(({ value }) => Number(value) === seconds);
  const duration = isOffered ? 1000 * seconds : defaultDuration;
  return { groupID: readNumber("group"), duration, endTime: 1000 * readNumber("end") };
}

export function formatLocation({ groupID, duration, endTime }) {
  const entries = Object.entries({ group: groupID, seconds: duration / 1000, end: Math.round(endTime / 1000) });
  return `#${new URLSearchParams(entries.filter(([, value]) => value))}`;
}

export function changeView(changes) {
  location.hash = formatLocation({ ...readView(), ...changes });
}
