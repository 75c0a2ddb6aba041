// Signs in with the site's OpenID Connect provider, by the same device flow as `splay login`.

import { call, Failure } from "./api.js";
import { byId, show } from "./dom.js";

/** This outlasts a controller's patience with the provider. */
const patienceMs = 12000;
/** RFC 8628 lengthens the interval by this much, each time that the provider asks. */
const slowDownS = 5;
/** Counts the sign-ins that were begun, so that only the latest goes on polling. */
let begun = 0;

/** Shows the button if the site has a provider. */
export async function offerSignIn() {
  const answer = await call("GetIssuer", {}).catch(() => undefined); // the form for a token works without it
  byId("provider").hidden = !answer?.issuer;
}

/** Returns a token once the reader has approved the sign-in, or nothing if they have begun another. It throws a Failure. */
export async function signIn() {
  const own = ++begun;
  const { link, user_code, device_code, interval_s } = await call("BeginSignIn", {}, patienceMs);
  if (!/^https?:\/\//.test(link)) throw new Failure("internal", "the provider's link is not to a web page");
  byId("provider-link").setAttribute("href", link);
  show("provider-code", user_code);
  byId("provider-steps").hidden = false;
  try {
    for (let interval = interval_s; ; ) {
      await new Promise((resolve) => setTimeout(resolve, interval * 1000));
      if (own !== begun) return undefined;
      const answer = await call("FinishSignIn", { device_code }, patienceMs).catch((error) => {
        if (error.code !== "unavailable" && error.code !== "resource_exhausted") throw error;
      });
      if (answer?.secret) return answer.secret;
      if (answer?.slow_down) interval += slowDownS;
    }
  } finally {
    if (own === begun) byId("provider-steps").hidden = true;
  }
}
