// AbortSignal.timeout and AbortSignal.any, which React Native's AbortSignal lacks.

/** Returns a signal that aborts after a while. @param {number} ms */
export function afterTimeout(ms) {
  if (AbortSignal.timeout) return AbortSignal.timeout(ms);
  const late = new AbortController();
  setTimeout(() => late.abort(), ms);
  return late.signal;
}

/** Returns a signal that aborts with the first of several. @param {AbortSignal[]} signals */
export function firstOf(signals) {
  if (AbortSignal.any) return AbortSignal.any(signals);
  const first = new AbortController();
  const abort = () => {
    for (const signal of signals) signal.removeEventListener("abort", abort);
    first.abort();
  };
  for (const signal of signals) signal.addEventListener("abort", abort);
  if (signals.some(({ aborted }) => aborted)) abort();
  return first.signal;
}
