// Obtains an API token from the URL fragment, the tab's storage or the sign-in form.

import { ApiClient } from "./api.js";
import { getElement, setText } from "./dom.js";
import { formatFragment, readFragment, updateFragment } from "./fragment.js";

const STORAGE_KEY = "polefuse.token";
const REFUSAL_MESSAGES = {
  401: "The token is unknown, revoked or expired.",
  403: "This token is limited to some intersections, but this page needs one for the whole site.",
};

/** Throws unless token can be sent in a header. */
export function validateToken(token) {
  if (!/^[!-~]{1,1000}$/.test(token)) throw new Error("a token is printable ASCII without spaces, of at most 1,000 characters");
}

function promptForToken() {
  const form = getElement("sign-in");
  form.hidden = false;
  getElement("token").focus();
  return new Promise((resolve) => {
    form.onsubmit = (event) => {
      event.preventDefault();
      resolve(getElement("token").value.trim());
      form.reset();
    };
  });
}

/** Return an API client and the site's topology, once the serving node accepts a token. */
export async function signIn() {
  let token = readFragment().token ?? sessionStorage.getItem(STORAGE_KEY);
  updateFragment({ token: null });
  for (; ; token = null) {
    token ||= await promptForToken();
    try {
      validateToken(token);
      const api = new ApiClient(token);
      const startMs = Date.now();
      const [topology] = await api.fetchValues("/v1/site", null, (response) => api.compareClock(startMs, response));
      sessionStorage.setItem(STORAGE_KEY, token);
      getElement("sign-in").hidden = true;
      return { api, topology };
    } catch (error) {
      if (error.status in REFUSAL_MESSAGES) sessionStorage.removeItem(STORAGE_KEY);
      setText("sign-in-error", REFUSAL_MESSAGES[error.status] ?? `Sign-in failed: ${error.message}.`);
    }
  }
}

/** Load the page from the node at baseUrl, with token and the current selection. */
export function reloadFromNode(baseUrl, token) {
  if (new URL(baseUrl).origin === location.origin) {
    sessionStorage.setItem(STORAGE_KEY, token);
    location.reload();
  } else {
    location.replace(`${baseUrl}/${formatFragment({ token })}`);
  }
}
