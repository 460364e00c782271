//! Compiles the fault shim, a shared library that the lab embeds and preloads into its nodes.

use std::env;
use std::error::Error;
use std::path::Path;

const SHIM_SOURCE: &str = "src/host/shim.c";

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed={SHIM_SOURCE}");
    let library_path = Path::new(&env::var("OUT_DIR")?).join("shim.so");
    if env::var("CARGO_CFG_TARGET_OS")? != "linux" || env::var("CARGO_CFG_TARGET_ENV")? != "gnu" {
        // With an empty library, the lab refuses the scenarios that need the shim.
        return Ok(std::fs::write(library_path, [])?);
    }
    let mut compiler = cc::Build::new().opt_level(2).warnings(true).try_get_compiler()?.to_command();
    let status = compiler.args(["-shared", SHIM_SOURCE, "-ldl", "-lpthread", "-o"]).arg(library_path).status()?;
    if status.success() { Ok(()) } else { Err(format!("compiling {SHIM_SOURCE} ended with {status}").into()) }
}
