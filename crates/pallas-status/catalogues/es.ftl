# Spanish. Translated from en.ftl by a language model, and not reviewed by a native speaker.

## Headlines

saving = El trabajo se está guardando.
    .action = Nada. Si usó el servidor de repuesto, pida otro a la sede central.
not_saving = El trabajo no se está guardando.
    .action = Revise el router, el cable del servidor y las tabletas. Si el servidor está averiado, encienda el de repuesto.
site_full = Los dispositivos del centro están llenos.
    .action = Añada almacenamiento: inscriba más dispositivos o libere espacio en los que tiene.
importing = El trabajo nuevo espera a que termine una importación.
    .action = Siga trabajando. Avise al administrador del centro si esto dura horas.
rebuilding = El servidor se está reconstruyendo: { $percent } % completado.
    .card = El servidor se está reconstruyendo: … completado.
    .action = Espere. Suele tardar unos minutos.
devices_needed = El servidor necesita { device_count } más.
    .card = El servidor necesita … más.
    .action = Traiga los dispositivos que indica la página de estado, enciéndalos y abra la aplicación.
server_fault = Este servidor no puede funcionar.
    .action = Encienda otro servidor de repuesto y lea la causa a la sede central.
connections_refused = Los dispositivos no pueden conectarse a este servidor.
    .action = Compruebe que el servidor pertenece a este centro y tiene el software más reciente.
standby = Este servidor es de repuesto.
    .action = Nada. Déjelo encendido.
bootstrapping = Este centro nuevo espera sus primeros dispositivos.
    .action = Inscriba 7 dispositivos y abra la aplicación en cada uno.
device_storage_failed = Este dispositivo no puede almacenar trabajo.
    .action = Use otro dispositivo por ahora. Acerque este al wifi y libere espacio en él.
device_blocked = Este dispositivo está bloqueado, por lo que su trabajo no se está guardando.
    .action = Pida una nueva invitación al administrador del centro.
device_stalled = El trabajo de este dispositivo está pendiente de guardarse.
    .action = Acérquelo al wifi y mantenga la aplicación abierta.
waiting_for_space = Una foto o un cambio grande de este dispositivo espera a que haya espacio.
    .action = Use otro dispositivo por ahora y avise a la sede central: el centro necesita más almacenamiento.
change_too_large = Este cambio era demasiado grande para este dispositivo.
    .action = Redúzcalo o introdúzcalo en un dispositivo con más almacenamiento.
seal_failing = El servidor no puede archivar el trabajo guardado.
    .action = Mantenga encendidos el servidor y los dispositivos, y lea la causa a la sede central.
unreadable_writes = Este dispositivo no pudo leer { $count ->
        [one] 1 cambio almacenado
       *[other] { $count } cambios almacenados
    }.
    .card = Este dispositivo no pudo leer ….
    .action = Revise sus últimas entradas y vuelva a introducir lo que falte.
ready = Si el servidor fallara esta noche, el centro podría reconstruirse.
    .action = Nada.
at_risk = El centro podría reconstruirse ahora, pero quizá no esta noche.
    .action = Haga lo que indica la página de estado; normalmente, dejar más tabletas cargando.
rebuild_would_wait = Si el servidor fallara ahora, la reconstrucción tendría que esperar.
    .action = { devices_needed.action }
readiness_unknown = Aún no se sabe si el centro podría reconstruirse.
    .action = Vuelva a mirar dentro de un minuto.
storage_low = Los dispositivos se están quedando sin almacenamiento.
    .action = Avise a la sede central: el centro necesita más dispositivos o más espacio libre en ellos.
backup_failing = La copia de seguridad está fallando.
    .action = Compruebe que el disco de copia de seguridad está conectado y tiene espacio.
backup_missing = El centro no tiene copia de seguridad.
    .action = Pida al administrador del centro que configure copias de seguridad en un disco USB.
backup_stale = La copia de seguridad está desactualizada.
    .action = Pida al administrador del centro que haga una copia de seguridad.
backup_stopped = Las copias de seguridad se detuvieron cuando este servidor tomó el relevo.
    .action = Conecte el disco de copia de seguridad a este servidor y pida al administrador del centro que active las copias.
offsite_copy_failing = La copia de la sede central no se está actualizando.
    .action = Revise la conexión a internet y avise a la sede central.
restoring_attachments = Aún se están restaurando las fotos y los archivos.
    .action = Siga trabajando y mantenga todos los teléfonos y tabletas encendidos y cerca del wifi hasta que termine.
restoring_records = Aún se están restaurando los registros antiguos.
    .action = { restoring_attachments.action }
drill_failed = El último simulacro de reconstrucción falló.
    .action = Mantenga el servidor encendido y lea la causa a la sede central.
drill_blocked = Había muy pocos dispositivos en el último simulacro de reconstrucción.
    .action = Deje más tabletas cargando, día y noche.
foreign_devices = Algunos dispositivos pertenecen a otro historial de este centro.
    .action = No los restablezca. Avise a la sede central.
refused_devices = Algunos dispositivos tienen una aplicación demasiado antigua. Su trabajo no se está guardando.
    .action = Actualice la aplicación en ellos y no los restablezca.
forked = Dos grupos de dispositivos trabajaron por separado tras una recuperación forzada.
    .action = Acerque todos los dispositivos al wifi y luego revise los conflictos en la aplicación.
history_missing = Una recuperación forzada dejó fuera parte del historial.
    .action = Si aparece uno de los dispositivos perdidos, enciéndalo y abra la aplicación.
unsalvaged_copy = Un disco o una copia de seguridad tiene trabajo que le falta al centro.
    .action = Conserve ese disco y avise a la sede central si esto continúa.
key_missing = Este servidor no tiene la clave de datos del centro.
    .action = Encienda otro servidor de repuesto y avise a la sede central.
rekey_due = Un servidor revocado aún puede leer las nuevas copias de seguridad del centro.
    .action = Avise a la sede central: tiene que sustituir la clave de datos del centro.
spares_lack_key = Un servidor de repuesto no puede abrir la clave de datos del centro.
    .action = Pida a la sede central una credencial nueva para ese servidor.
spare_faulty = Un servidor de repuesto no puede tomar el relevo.
    .action = Avise a la sede central: el servidor de repuesto necesita un disco nuevo o más grande.
rekeying = El historial está pasando a una clave nueva: { $percent } % completado.
    .card = El historial está pasando a una clave nueva: … completado.
    .action = Nada. Deje encendidos el servidor y los dispositivos.

## Details of findings

cause = Causa: { $cause }.
last_error = Último error: { $cause }.
switch_on_spare = Encienda un servidor de repuesto y avise a la sede central.
keep_working = Siga trabajando: cada dispositivo conserva su trabajo nuevo y lo envía más tarde.
time_left = Tiempo restante aproximado: { $seconds }.
names_on_phones = La página de estado de cada teléfono muestra sus nombres.
too_few_devices = Hay muy pocos dispositivos conectados al servidor.
sent_after_import = Siga trabajando: cada dispositivo conserva su trabajo nuevo y lo envía después de la importación.
only_small_changes_fit = Solo caben ya cambios pequeños. Los demás esperan en sus dispositivos.
devices_full = { site_full }
catching_up = El servidor se está poniendo al día: los dispositivos aún tienen que enviar al menos { change_count }.
change_count = { $count ->
        [one] 1 cambio
       *[other] { $count } cambios
    }
writes_stalled = El servidor ha recibido trabajo, pero no guarda nada desde hace { $seconds }.
devices_found = El servidor ha encontrado { device_count } hasta ahora.
looking_for_devices = El servidor está buscando dispositivos y ha encontrado { $count }.
first_devices_found = Necesita 7 y ha encontrado { $count }.
device_count = { $count ->
        [one] 1 dispositivo
       *[other] { $count } dispositivos
    }
other_server_in_charge = Otro servidor está al mando. Este toma el relevo si el otro se detiene.
copying_history = Está copiando el historial para poder tomar el relevo antes.
has_history_copy = Tiene una copia del historial.
rebuild_awaits_space = La reconstrucción espera a que haya espacio. Libere unos megabytes en los dispositivos o traiga otros que tengan espacio.
rebuild_awaits_devices = La reconstrucción espera más dispositivos.
rebuild_failed = La reconstrucción falló y el servidor volverá a intentarlo: { $cause }.
enrol_any_devices = Inscriba o conecte { device_count } más. Sirve cualquiera, aunque sea nuevo.
bring_all_listed = Traiga estos dispositivos al alcance del wifi, encendidos y con la aplicación abierta:
bring_any_listed = Traiga { $count } de estos dispositivos, da igual cuáles, al alcance del wifi. Enciéndalos y abra la aplicación:
cannot_name_all = No puede nombrarlos todos. Traiga los dispositivos del centro que estén apagados o fuera, empezando por los del último turno.
may_need_others = Aún no sabe si estos bastarán, así que traiga también todos los que encuentre.
bring_others_instead = Si no encuentra alguno de estos, traiga tantos otros como pueda.
only_newest_app_counts = Solo cuentan los dispositivos con la aplicación más reciente, así que actualícela en los demás.
wake_phones = { sleeping_phones }.
wake_phones_or_wait = { sleeping_phones }; si no, los esperará hasta { $minutes } min.
sleeping_phones = Una reconstrucción necesita teléfonos que están en reposo: aproximadamente { $count ->
        [one] 1 persona más debe
       *[other] { $count } personas más deben
    } abrir la aplicación
bring_devices = Traiga de vuelta o encienda: { $names }.
connect_devices = Conecte { device_count } más.
add_stable_devices = Deje { $count ->
        [one] 1 tableta
       *[other] { $count } tabletas
    } más cargando, día y noche.
await_repair = Deje encendidas las tabletas que están cargando y libere espacio en ellas: les falta parte del historial.
upgrade_spares = Actualice estos servidores de repuesto, que son demasiado antiguos para reconstruir el centro: { $names }.
await_salvage = Conserve el disco antiguo y la copia de seguridad, y vuelva a comprobarlo dentro de un minuto.
no_room_for_attachments = Los dispositivos no tienen espacio para adjuntos ni valores grandes. { -erasure_hint }
no_room_for_records = Los dispositivos están llenos, por lo que el trabajo nuevo espera en ellos. { -erasure_hint }
-erasure_hint = `pallas erase` libera el espacio de lo que ya no hace falta.
full_within = Los dispositivos estarán llenos en menos de { $days } días.
add_storage = Añada { device_count } con un límite de almacenamiento de al menos { $cap_mb } MB cada uno, o dé { $added_mb } MB más a cada dispositivo: suba su límite y libere ese espacio en su disco.
rebuild_time = Una reconstrucción tarda aproximadamente { $seconds }.
keep_devices_on = Mantenga todos los teléfonos y tabletas encendidos y cerca del wifi.
left_to_copy = Falta copiar de los dispositivos: { $mb } MB. Las copias de seguridad esperan a que termine.
left_to_copy_with_time = Falta copiar de los dispositivos: { $mb } MB, aproximadamente { $minutes } min. Las copias de seguridad esperan a que termine.
parts_left_to_copy = Partes que falta copiar de los dispositivos: { $count }. Las copias de seguridad esperan a que termine.
request_forced_recovery = Si los siguientes dispositivos se han perdido para siempre, solicite una recuperación forzada.
recovered = Cambios recuperados: { $change_count }. Conflictos por revisar: { $conflict_count }.
adopt_branch = `pallas restore adopt` muestra los que no necesitan revisión.
holders_of_rest = Estos dispositivos tienen el resto:
update_listed = Conservan ese trabajo. Actualice la aplicación en estos:
report_listed = No restablezca estos dispositivos. Informe de ellos a la sede central:
seals_failed = Todos los sellados fallan desde hace { $seconds }: { $cause }.
key_not_given = Ninguna orden de cambio de clave que conoce le da la clave { $key }, por lo que no puede dar servicio.
replace_spare_or_key = Use otro servidor de repuesto, o dé a este una credencial nueva, o una orden nueva con `pallas site rekey --apply`.
rekey_awaits_upgrade = El centro tiene una orden de cambio de clave, que surtirá efecto después de `pallas site upgrade`.
revoked_key_holders = Estas credenciales revocadas aún abren las nuevas copias de seguridad: { $names }. `pallas revoke`, con la clave de la flota, sustituye la clave de datos.
not_in_rekey_order = La última orden de cambio de clave no incluye: { $names }. Dé a cada uno una credencial nueva o revóquelo.
spare_fault = { $name } informa: { $cause }.
earlier_key_remains = Aún con una clave anterior: { $bytes }.
check_backup_space = { backup_failing.action }
move_backup_disk = Conecte el disco de copia de seguridad a este servidor y defina `backup_dir` o `backup_url` en su configuración.
check_backup_disk = Revise el disco de copia de seguridad: puede que sea lento o que haya dejado de responder.
run_backup = Ejecute `pallas backup` o defina `backup_dir`.
backup_in_future = La última copia de seguridad tiene fecha futura, por lo que se desconoce su antigüedad.
no_backup_for = No se hace ninguna desde hace { $seconds }.
offsite_copy_age = Es de hace { $seconds }; puede que la conexión sea demasiado lenta.
state_of_other_branch = El disco de este servidor o `seed_dir` tiene un estado de otra rama. `pallas export --offline` lo lee.
server_silent = El servidor no responde.
server_silent_spare_on = El servidor no responde. Hay uno de repuesto encendido, que toma el relevo si se ha detenido.
no_server_found = Este dispositivo no encuentra ningún servidor. Revise su wifi. Si otros dispositivos dicen lo mismo, encienda el servidor de repuesto.
free_device_space = Libere espacio en él o use otro dispositivo.
no_room_for_last_change = No tenía espacio para el último cambio.
use_other_device = Use otro dispositivo por ahora. Este volverá a tener espacio cuando se guarde su trabajo.
device_revoked = Está revocado o su invitación ya no es válida.
ask_for_invitation = Pida una nueva invitación. El dispositivo conserva su trabajo sin enviar.
attachment_exceeds_space = El adjunto «{ $name }» de { $record } es demasiado grande para el espacio que queda en los dispositivos del centro.
change_exceeds_space = El cambio de { $record } es demasiado grande para el espacio que queda en los dispositivos del centro.
later_work_follows = Este dispositivo lo conserva y guardará después su trabajo posterior.
still_uploading = Aún subiendo: { $count ->
        [one] 1 adjunto
       *[other] { $count } adjuntos
    }.
waiting_on_device = En espera en este dispositivo: { change_count }.
only_on_device = Sin copia en otro dispositivo: { change_count }.
all_copied = Otro dispositivo tiene una copia de cada cambio en espera.
carried_for_others = En depósito aquí para otros dispositivos: { change_count }.
stores_smaller_changes = El dispositivo no almacenó el último cambio. Sigue almacenando los más pequeños.
check_latest_entries = Revise sus últimas entradas.

## The language, and its units

language_name = Español
translation_note = Traducido del inglés por un modelo de IA, sin revisión humana.
list_separator = ,{ " " }
decimal_separator = ,
seconds = { $count ->
        [one] 1 segundo
       *[other] { $count } segundos
    }
minutes = { $count } minutos
hours = { $count } horas
days = { $count } días
size = { $number } { $unit }

## Status pages

server_title = Centro { $site }, servidor { $name }
device_title = Centro { $site }, dispositivo { $name }
page_outdated = Esta página está desactualizada. Vuelva a cargarla.
page_age = Antigüedad de esta página:
page_age_unit = s
level_ok = correcto
level_warning = advertencia
level_critical = crítico
for_engineer = Para el personal técnico
this_device = Este dispositivo
server_heading = Servidor { $name }
show_all_devices = Mostrar todos los dispositivos
download_report = Descargar un informe para la sede central
staff_card = Ficha del personal: qué hacer
state = Estado
state_name = { $state ->
        [bootstrapping] primer arranque
        [electing] en elección
        [restoring] restaurando
        [serving] en servicio
        [standby] en reserva
        [offline] sin conexión
        [online] en línea
       *[other] { $state }
    }
epoch = Época
saved_position = Posición guardada
sealed_position = Posición sellada
stored_history = Historial almacenado
devices_connected = Dispositivos conectados
voters_online = Votantes en línea
ensemble_online = Conjunto en línea
last_backup = Última copia de seguridad
rebuild_margin = Margen de reconstrucción
standbys = Servidores en reserva
revoked_keys = Claves revocadas
data_key = Clave de datos
offsite_copy = Copia de seguridad externa
server_release = Versión del servidor
device_releases = Versiones de los dispositivos
format_level = Nivel de formato
pending_writes = Escrituras pendientes
outbox_writes = Escrituras en la bandeja de salida
is_voter = Votante
storage_used = Almacenamiento usado
fragments = Fragmentos
yes = sí
no = no
none = no hay
unknown = se desconoce
count_of_total = { $count } de { $total }
size_of_total = { $bytes } de { $total_bytes }
ago = hace { $seconds }
ago_in_memory = { ago }, en la memoria del servidor, que se borra al reiniciar
ago_on_server_disk = { ago }, en el propio disco del servidor
as_of = de { ago }
not_yet_complete = aún incompleta
to_upload = { $bytes } por subir
first_key = la primera
key_rewritten = { $key }; todo el historial está reescrito
count_on_release = { $count } con { $release }
upgradable_level = { $level }; véase `pallas site upgrade`
coverage = Cobertura
no_sealed_history = Este servidor no conoce ningún historial sellado.
coverage_legend = Cuántos dispositivos en línea podrían fallar, empezando por el historial más antiguo, { $count ->
        [one] 1 franja
       *[other] { $count } franjas
    } por casilla. Por debajo de 0, una reconstrucción espera.
background_jobs = Tareas en segundo plano
no_jobs = Ninguna.
job = Tarea
job_name = { $kind ->
        [Manifest] Manifiesto
        [Seal] Sellado
        [Import] Importación
        [Repair] Reparación
        [Merge] Fusión
        [Drill] Simulacro
       *[other] { $kind }
    }
stripes_left = Franjas restantes
building = en preparación
epochs = Épocas
restore_point = Punto de restauración
started_by = Iniciada por
forced_recovery = recuperación forzada
election = elección
devices_heading = Dispositivos ({ $count } de { $total })
devices_on_phones = La página de estado de cada teléfono los enumera.
name = Nombre
now = Ahora
duties = Roles
week = 7 días
holds = Guarda
voter = votante
ensemble = conjunto
revoked = revocado
online = en línea
online_with_release = en línea, versión { $release }
away = ausente { $seconds }
away_at_least = ausente al menos { $seconds }
away_at_most = ausente hasta { $seconds }

## Staff card

card_title = El servidor ha fallado
card_print = Imprima esta página y guárdela con el servidor de repuesto.
card_keep_working = Siga trabajando. Cada teléfono conserva su trabajo nuevo y lo envía más tarde. Entre todos, los teléfonos tienen además todo lo que se guardó.
card_step_check = Compruebe. Abra la página de estado en dos teléfonos. Si solo uno dice «El trabajo no se está guardando», revise su wifi. Si lo dicen los dos, compruebe que el router wifi y el servidor tienen corriente.
card_step_plug_in = Conecte el servidor de repuesto: el cable de red al router y luego la corriente. Enciéndalo. No necesita pantalla, teclado ni contraseña.
card_step_keep_on = Mantenga los teléfonos y las tabletas encendidos y al alcance del wifi, sobre todo las tabletas que están cargando. Puede que se sigan copiando fotos de ellos horas después de que el trabajo vuelva a guardarse.
card_step_watch = Siga la página de estado en cualquier teléfono:
card_page_says = La página dice
card_what_to_do = Qué hacer
card_lost_devices = Si los dispositivos que indica se han perdido para siempre, llame a la sede central.
card_never_reset = Nunca restablezca un teléfono, ni borre los datos de la aplicación, ni la reinstale: eso destruye su trabajo sin enviar.
card_safe_to_restart = Puede reiniciar el servidor de repuesto en cualquier momento sin riesgo. Tampoco hay riesgo si el servidor antiguo vuelve a encenderse.
card_spare_location = El servidor de repuesto está en
card_status_address = Para abrir la página de estado
card_headquarters = Sede central
