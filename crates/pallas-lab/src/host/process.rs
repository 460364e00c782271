//! Child processes that cannot outlive the lab.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Resource, Rlimit, Signal, WaitId, WaitIdOptions};

/// Waits for the end of its input, then kills its process group. It ignores the hangup signal that the kernel sends
/// to an orphaned group with a paused member.
const WATCHDOG_SCRIPT: &str = "trap '' HUP; read -r line; kill -s KILL 0";

/// A process group that is killed when this value is dropped or the lab ends in any way, SIGKILL included: the
/// group's leader is a watchdog that reads a pipe whose only writer is the lab.
pub struct ProcessGroup {
    watchdog: Child,
}

impl ProcessGroup {
    pub fn create() -> Result<Self> {
        let watchdog = Command::new("sh")
            .args(["-c", WATCHDOG_SCRIPT])
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn();
        Ok(Self { watchdog: watchdog.context("cannot start `sh` as the clean-up watchdog")? })
    }

    /// Returns a command that runs `program` in this group, without input.
    pub fn create_command(&self, program: impl AsRef<std::ffi::OsStr>) -> Command {
        let mut command = Command::new(program);
        command.process_group(self.watchdog.id() as i32).stdin(Stdio::null());
        command
    }
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        // `wait` closes the pipe first.
        let _ = self.watchdog.wait();
    }
}

/// Runs `command` to its end. The error of a failed command includes its stderr.
pub fn run_command(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("cannot start {command:?}"))?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} ended with {}: {}", output.status, stderr.trim());
    Ok(())
}

/// Returns once all threads of `child` have stopped, or it has exited.
pub fn pause_process(child: &Child) -> Result<()> {
    let pid = Pid::from_child(child);
    rustix::process::kill_process(pid, Signal::STOP)?;
    rustix::process::waitid(WaitId::Pid(pid), WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT)?;
    Ok(())
}

pub fn resume_process(child: &Child) -> Result<()> {
    Ok(rustix::process::kill_process(Pid::from_child(child), Signal::CONT)?)
}

/// Raises the soft limit on open files as far as permitted. The lab needs about ten descriptors per device.
pub fn raise_open_file_limit() {
    let Rlimit { maximum, .. } = rustix::process::getrlimit(Resource::Nofile);
    // If this fails, a site that exceeds the present limit reports that later.
    let _ = rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// Starts `command` on `core_count` cores. The choice of cores varies between labs that share a machine.
#[cfg(target_os = "linux")]
pub fn spawn_on_cores(command: &mut Command, core_count: usize) -> Result<Child> {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    let allowed = sched_getaffinity(None)?;
    let cores: Vec<usize> = (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).collect();
    let first_index = std::process::id() as usize * core_count % cores.len();
    let mut selected = CpuSet::new();
    cores.iter().cycle().skip(first_index).take(core_count.min(cores.len())).for_each(|core| selected.set(*core));
    // A child inherits the affinity of the thread that starts it.
    sched_setaffinity(None, &selected)?;
    let child = command.spawn();
    sched_setaffinity(None, &allowed)?;
    Ok(child?)
}

#[cfg(not(target_os = "linux"))]
pub fn spawn_on_cores(_command: &mut Command, core_count: usize) -> Result<Child> {
    anyhow::bail!("server.cores = {core_count} needs Linux; remove the key")
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    #[test]
    fn dropping_the_group_kills_a_paused_member() {
        let group = ProcessGroup::create().unwrap();
        let mut child = group.create_command("sleep").arg("60").spawn().unwrap();
        pause_process(&child).unwrap();
        drop(group);
        assert_eq!(child.wait().unwrap().signal(), Some(Signal::KILL.as_raw()));
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn child_sees_only_its_cores() {
        let child = spawn_on_cores(Command::new("nproc").env_clear().stdout(Stdio::piped()), 1).unwrap();
        assert_eq!(child.wait_with_output().unwrap().stdout, b"1\n");
    }
}
