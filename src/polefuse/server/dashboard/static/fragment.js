// The URL fragment, which browsers never send to a server: token, intersection and frame.

/** intersection and frame are their text if that is no integer. */
export function readFragment(address = location.href) {
  const parameters = new URLSearchParams(new URL(address).hash.slice(1));
  const parseInteger = (name) =>
    /^\d{1,12}$/.test(parameters.get(name)) ? Number(parameters.get(name)) : null;
  return {
    token: parameters.get("token"),
    intersection: parseInteger("intersection") ?? parameters.get("intersection"),
    frame: parseInteger("frame") ?? parameters.get("frame"),
  };
}

/** Return the current fragment with changes applied; null removes a parameter. */
export function formatFragment(changes) {
  const entries = Object.entries({ ...readFragment(), ...changes });
  return `#${new URLSearchParams(entries.filter(([, value]) => value !== null))}`;
}

export function updateFragment(changes) {
  const fragment = formatFragment(changes);
  if (fragment !== location.hash) history.replaceState(null, "", fragment);
}
