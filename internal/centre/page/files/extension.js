// gonogo fleet up replaces this module with one that adds fault controls.
export function installExtension() {}
