// Runs before core-js, which also wraps many functions that Duktape has, for corners that the report never
// meets. With Duktape's own put back, figures take a third of the time. Only its sort must go, which is not
// stable.
const natives = [this, Object, Array.prototype, String.prototype, RegExp.prototype].map(
    owner => ({
      owner,
      members: Object.getOwnPropertyNames(owner)
                   .map(name => [name, Object.getOwnPropertyDescriptor(owner, name).value])
                   .filter(([name, value]) => typeof value === 'function' && name !== 'sort'),
    }));

function restoreNatives() {
  for (const {owner, members} of natives) members.forEach(([name, value]) => owner[name] = value);
}
